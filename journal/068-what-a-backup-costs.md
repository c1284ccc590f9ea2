# What a backup costs, and how fast it is restored

**Goals.** With a backup, at most 10% more CPU, 0.02x more memory and 1.25 times the p99. A restore at 200 MB/s a node. `cargo xtask measure backup` measures each.
None of the four has been seen to hold under that command.

**On a busy machine.** These are single runs on 32 cores at a load average of about 125, so the latencies and the speed say little.

| | measured | goal |
|---|---|---|
| CPU | 19.3% more | 10% |
| memory | 0.046x more | 0.02x |
| p99 of reads, and of writes | 2.25 and 6.64 times | 1.25 |
| lag | 1.05 s | 2 s |
| restore of 6 GB | 29.1 MB/s a node | 200 |

In a profile, page faults took 8.8% of a node's samples and the store's threads about 10%. The buffers of objects have been reused since, and the effect of that has not been measured.

**On separate machines.** Six nodes at 4+2 ran on three machines, and versitygw on a fourth, with 4 cores. After a load of 900,000 keys, eight clients wrote keys and transactions until the three machines lost power.
The backup was restored into three nodes at 2+1. All 900,000 keys were right. Of 16,391 acknowledged writes 20 were lost, the oldest 0.02 s before the last one; the cut happened to fall just after a segment.
No transaction was torn, and no value appeared that was never written.

| 959 MiB, from | time | a node |
|---|---|---|
| fresh checkpoints | 8.6 s | 39 MB/s |
| empty checkpoints and 1.04 GiB of log | 83.0 s | 4 MB/s |

**What went wrong.** The first try of the second row ran out of local ports, and had not ended after 80 s. It said why, and went on when run again. versitygw closes each connection unless it is given `--keep-alive`,
and a restore makes very many requests: each lane reads the header of every segment of its old node, and then its own range. Those requests are also the likely reason that the log is restored ten times more slowly than checkpoints.

**Next.** Let a node read each segment once, for all the lanes that it is building. Run the measurements on a quiet machine.
