# 033 Closing a killed node's ports first

Subject: failures. State: current.

A killed node's ports close before its memory is freed, so that it does not look frozen.

**Problem.** Reads should be back within 250 ms of a crash, and took 0.6 to 0.7 s. For the first 0.4 s nothing happened at all.
Linux ends a process by freeing its memory and only then closing its files, so a killed node of 1.5 GB looked frozen, and one of
Kestrel's size would for seconds.

| option | verdict |
|---|---|
| A second process that shares the address space, and outlives the node | Certain, but every tool would count the node's memory twice. Not built. |
| A small watcher process, woken by a robust futex, that shuts the sockets down | Certain, but each node becomes two processes, and the watcher needs a copy of every socket. Not built. |
| Huge pages, which are freed faster | Only divides the time, and costs memory at the end of every lane. Not built. |
| **Idle threads with no files** | Chosen. Whichever thread lets go of the memory last must free it. If that is not the event loop, the sockets close at once. |

It is a race, so it was measured, on a program of 60 MB that was killed 80 times for each row, half of them asleep and half spinning:

| idle threads | none | 1 | 4 |
|---|---|---|---|
| kills in which the files had to wait for the memory | 80 | 2 | 1 |

Giving the threads `SCHED_BATCH` changed little (3 and 0). With `SCHED_IDLE`, on busy cores, freeing the memory took up to ten times
as long, and a rebuild needs that memory. So there are four, at the usual priority. A lost race costs what every kill did before.

**Result**, at Kestrel's load on eight nodes of 1 GB raw, on one busy machine: the longest read after a kill fell from 625 ms to
50-120 ms in most runs. It reached 250-390 ms in a few, in which even the calm p99 was 6 ms or more. On separate machines, a killed
node of 2.6 GiB is now proven dead at once.

**Wrong guess.** That the race was lost one time in three. The measuring process was being woken on the core that was freeing the
memory. It got a core of its own.

**A test that fails without them.** The first test passed with the threads removed, and the program behind the table above
was not kept. The test in `exit_helpers.rs` now kills a process of 256 MiB, and at the moment that its pipe closes asks the kernel
whether its address space still exists: a memfd cannot be sealed while it is mapped writable. That compares an order, not a time.
`cargo test -p stripewell-node-server how_often -- --ignored --nocapture` counts 200 kills. On 32 cores with a load average of about 40:

| idle threads | none | 4 | 4, on two cores | 4, on one core |
|---|---|---|---|---|
| kills in which the files were seen to close first | 0 | 168 | 112 | 0 |

These are lower bounds, since an observer that is woken late sees a won race as lost, as in the wrong guess above. They show
that the threads help, but do not bear out one lost race in eighty, so promises.md no longer gives a rate.
