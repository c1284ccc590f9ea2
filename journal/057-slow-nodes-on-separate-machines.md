# 057 Slow nodes and restarts on separate machines

Subject: machines. State: current.

Restarts and slow nodes at 10 GiB a node, and a needless probation.

**Problem.** Probation ([082](082-slow-nodes.md)), early eviction ([083](083-timeouts-that-follow-the-pod.md)) and resuming ([084](084-a-restart-with-no-takeover.md)) had been tuned on one machine.
On separate ones, an earlier build had put saturated nodes on probation ([056](056-large-nodes-on-separate-machines.md)).

**Method.** Eight virtual machines of eight cores, with 10 GiB a node in state directories. Their tunnels cost CPU, and a millisecond or more a round trip.
[records/scale.md](records/scale.md#slow-nodes-and-the-first-seconds) has the set-up and the figures. The raw records are not in the repository.

## A restart took seconds

With each node restarted in turn by `SIGTERM`, the successor had its lanes back in about 0.3 s, and then stalled. Samples of its kernel stack showed the event loop asleep in `mmap` and `madvise`.
It was waiting for the address space's lock, which three threads held by turns as they mapped the restored lanes. They had been added to spare the event loop its page faults.

| mapping in the background | restarts | longest wait of any key | evicted as silent |
|---|---|---|---|
| Three threads, 1 MiB a call (`5d9635e0`) | 8 | 2.3 to 5.7 s | 4 |
| One thread, 256 KiB a call | 6 | 1.0 to 1.8 s | 0 |
| **None** (`e55c8ea0`) | 6 | 0.5 to 1.2 s | 0 |

The last two were run in turn, on the same six nodes. Touching the pages would not need that lock, but a lane may be shortened or unmapped meanwhile, so that was not built.

## A restarted node refused writes

In 28 restarts, 22 writes got `OOM` from nodes that were under half full. A log of refused reservations showed all 10 GiB counted as parity. A restarted node counts its lanes before its first map
says which places are parities, and so took them all for parities until its next tick. It now counts by place. The eight restarts after that had no `OOM`.

**Wrong guess.** That the node counted its dormant parities twice.

## Probation

Two flat-out bulk loads put nobody on probation. These were other machines than those of 056, so that does not show that the guard for saturated pods is what helped.

**The ten calm minutes had one probation.** For a few seconds one node answered in 53 ms, for a reason that was not found. The cluster's write p99 was 62 ms in those five seconds, against 34 ms before.
The eviction then took it to 1.2 s, kept a key out for 2.4 s, and gave 431 writes `UNCERTAIN`. The node had caught up 6 s later. So at this size **an eviction costs more than a few seconds of mild slowness do**.
The guard makes a suspect wait only if hiccups are widespread. Making every mild suspect wait, in a calm pod too, is the obvious next step. It has not been built.

## The rebuild is not the tail

**Wrong guess.** That the rebuild causes the tail after an eviction, so that holding it back would be a cheap cure. The repair rate was cut from 1 GiB/s to 8 MiB/s to find out.

| | 1 GiB/s | 8 MiB/s |
|---|---|---|
| longest wait after a freeze, in three runs | 1.6, 3.2 and 3.9 s | 2.2, 2.3 and 4.5 s |
| write p99 over calm with 100 ms of delay, from 3 to 6 s | 5.0 | 3.7 |
| from 6 to 20 s | 9.5 | 2.5 |
| after that | 2.7 | 2.3 |
| protected again after | 116 s | 43 minutes, by `status`'s estimate |

It does nothing for the first seconds, which are the heirs' backlog of cold keys. Later it helps, but still misses twice calm, and the price is protection. The default stays.
