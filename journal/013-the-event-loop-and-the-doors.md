# 013 The event loop and the doors

Subject: speed. State: replaced in part by 041.

Read once for each connection in a turn, and give memory back after a flood.

> **Replaced in part by [041](041-strangers.md):** unauthenticated connections.

**Problem.** A message costs a node far more than the work that it asks for, so the loop must be mean with system
calls. It must also keep a swamped node from looking dead, and keep a flood from costing memory for good.

Figures are from release builds on one 32-core machine over loopback, under a load average above 100 from other work.
Counts and sizes can be trusted; speeds only beside each other. The plainer forms are in `6c14c4c`.

**Reading.** Sockets are registered once, for edges. The textbook rule is then to read until `EAGAIN`.

| after a short read | calls for each lone request | thousand operations a CPU second, pipeline 1 | 16 deep |
|---|---|---|---|
| read again, in the next turn | 5.0 | 24, 31, 29 | 95, 82, 82 |
| **take the socket as empty** | 3.0 | 35, 30, 30 | 108, 96, 76 |
| the same, with TLS on every connection | | 20, 25, 21 | 62, 69, 64 |

The count is certain; the gain in speed is within the noise. The catch is that an end of stream which arrives with
the last bytes is never announced again, so after that event alone, reads go on to the end. TLS cost about 30%, by
the medians.

**Fairness.** One read of 64 KiB for each connection in a turn bounds a connection, but not the turn. With 2,000
clients each pipelining 2,000 reads at one node of eight, for 5 s:

| a turn reads | the swamped node was evicted in |
|---|---|
| every ready client | 3 runs of 3 |
| **peers and controllers, then clients for 2 ms; the rest keep their places** | 0 runs of 3 |

**Memory.** 5,000 clients each sent most of a 20 KB request, and all but eleven hung up. The node's heap went from
0.7 MB to 84 MB. Three seconds later it was still 83 MB, since glibc returns only the top of its heap. With
`malloc_trim` once a second it was 4.9 MB.

**The doors.** Client certificates would have made TLS compulsory for a locked cluster, so nodes prove a shared secret
by HMAC, tied to the TLS session when there is one. When too many callers have not finished, the oldest is dropped
rather than the newest refused: else a thousand idle sockets lock every node out. A node that every controller turns
away exits with the reason, but never once it has been let in, or one mistyped secret could empty the cluster.

**A thousand nodes under `up`** did not form in 90 s at first. The controller took one new connection in each of its
turns, about 50 a second, and a node redials after 3 s of silence, so the queue never ended. The door now has a task
of its own. Starts then took 11 s (with false evictions, soon repaired), over 40 s under a profiler, and 22 s. We
suspected that the nodes were spinning. They were not: in the slowest start the controller, which needs half a core at
this size, got under a tenth. At a priority of -10, starts took 4.1 and 3.5 s with no stall. `up` now asks for that,
which takes privilege, and so does the systemd unit. An idle node of the thousand took 0.15% of a core and 2.4 MB of heap.
