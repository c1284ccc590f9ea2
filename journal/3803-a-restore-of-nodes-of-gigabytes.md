# 3803 A restore of nodes of gigabytes

Subject: backups. State: current.

Nodes of 3 GB took 13 to 14 CPU seconds a raw GB, so a server of 25 GB should need about 90 s of four cores.

**Question.** Can a server with 25 GB of raw data be restored in under two minutes? The figures so far, 22 to 46 CPU seconds a raw GB,
were from nodes of 0.2 GB ([2901](2901-a-restore-reads-a-segment-once.md)). No node of gigabytes had been timed.

Five nodes at 3+2 restored 8,000,000 keys of `stripewell bench`'s noise, 8.80 GB, from a directory in memory. Each node
ended with 3.0 GB resident, of which 1.76 GB were its own keys. It was a release build, with no change to the restore.
All five shared three cores, on a machine whose load was about 200. After the first run every key was read and checked.

| run | wall time | CPU of all nodes | of that, on the event loops |
|---|---|---|---|
| 1 | 40.9 s | 113 s, or 12.9 s a GB | 58 s, or 6.6 s a GB |
| 2 | 45.2 s | 125 s, or 14.2 s a GB | 65 s, or 7.4 s a GB |

The three cores were the limit. At the worse figures, a node with 6.25 GB needs 46 s of its loop, and a server with four
such nodes needs 355 CPU seconds, which is 89 s of four cores. So the goal should hold with no change of design, and
encoding whole stripes off the loops, which 2901 proposed, was not built.

That is an extrapolation by 3.5 times. Not timed: a bucket, values that compress, which must be compressed again, and a wider code.

**A standby** of eight nodes at 4+2 followed a directory while about 4,000 mixed writes a second went to its primary. In one
run of 60 samples, the moment in `status` was 0.7 to 1.7 s old. It reached 2.4 s after a death in the primary, and was
unknown for two samples after a death in either cluster, while lanes were read again. A promotion with 20 MiB took 7.7 s, of
which 6 s were the watch on the primary. All 20,570 keys then read as they had at the primary.
