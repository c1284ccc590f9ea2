# 068 What a backup costs, and how fast it is restored

Subject: backups. State: current.

What a backup and a restore cost, and a real power cut.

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

In a profile, page faults took 8.8% of a node's samples and the store's threads about 10%. The buffers of objects have been reused since.

**On separate machines.** Six nodes at 4+2 ran on three machines, and versitygw on a fourth, with 4 cores. After a load of 900,000 keys, eight clients wrote keys and transactions until the three machines lost power.
The backup was restored into three nodes at 2+1. All 900,000 keys were right. Of 16,391 acknowledged writes 20 were lost, the oldest 0.02 s before the last one; the cut happened to fall just after a segment.
No transaction was torn, and no value appeared that was never written.

| 959 MiB, from | time | a node |
|---|---|---|
| fresh checkpoints | 8.6 s | 39 MB/s |
| empty checkpoints and 1.04 GiB of log | 83.0 s | 4 MB/s |

**What went wrong.** The first try of the second row ran out of local ports, and had not ended after 80 s. It said why, and went on when run again. versitygw closes each connection unless it is given `--keep-alive`,
and a restore makes very many requests: each lane reads the header of every segment of its old node, and then its own range. Those requests are also why the log is restored ten times more slowly than checkpoints.

## Making it cheaper

The machine was still busy, at a load average of 70 to 130. In one restore the event loops spent five sixths of their time waiting for a core. So the builds before and after were run side by side, once each,
and compared by CPU time. Each restore went from a log alone, in a directory, into six nodes at 3+2 with no state directories.

| restore | CPU of all nodes | of their event loops | MB for each second of an event loop | MB/s a node by the clock |
|---|---|---|---|---|
| 1.87 GiB, values of 100 B to 4 KB | 51.4 s, now 33.3 | 20.8 s, now 17.0 | 97, now 118 | 19, now 21 |
| the same into 36 larger lanes | 35.0 s, now 22.9 | 16.0 s, now 12.0 | 125, now 167 | 27, now 35 |
| 513 MiB, values of 100 B | 34.0 s, now 23.0 | 10.2 s, now 7.8 | 53, now 69 | 17, now 19 |
| 967 MiB of JSON, mostly from checkpoints, on a build midway | 17.1 s | 3.8 s | 267 | 32 |

From versitygw, 532 MiB of log went into three nodes with 72,178 requests in 41 s, where it had taken 154,351 in 78 s.

| option | outcome |
|---|---|
| A node remembers each segment's header | Kept. It halves the requests, and the decoding of headers, for at most 16 MiB of locations. It helps less as a cluster grows, since a node's lanes then come from different logs. |
| A node reads each segment once, whole | Not built, though it was our first thought. The node must then hold the log of every lane that it has yet to build, which can be twice its data. At Kestrel each node would read some 80 logs for one lane of each. |
| Checkpoints of small lanes more often, to keep their logs short | Not built. Every checkpoint is kept for the whole retention. |
| A lane's log keeps its room during a run of large deltas | Kept. It was freed after each step and faulted in again, by the owner and by each parity, which made most of the event loop's page faults. With large lanes the loops took 10.8 s rather than 12.6. With lanes of 7 MB it gained nothing. |
| One system call faults in the pages of a long write | Kept. Each new page had faulted twice, once to be verified and once to be written. |
| Huge pages for the lanes that are being built | Dropped. The store's threads took 13.1 s with them and 12.4 s without. |
| More than four lanes at once | Not built. Four threads already build lanes faster than the event loop writes them, and each lane takes memory. |
| Up to three of the store's threads are kept between tasks | Kept. With a backup running, those threads took 3.6 s rather than 4.6, and 3.3 s rather than 5.1. It seems to cost 1 MB a node. |

We had expected that rebuilding lanes key by key would be the limit. It is the event loop, where each byte is copied, hashed and faulted in by its owner, and again by each parity.
Reaching 200 MB/s would probably mean adopting a built lane's memory and folding it into the parities as a rebuild does, which gives up the simplicity of [067](067-restoring-through-the-map.md).

**The price again.** Three clusters of eight nodes ran side by side: with a backup before these changes, with one after, and with none. Each had 600,000 keys and no state directories, and took 10,833 requests a second a node for 30 s.
That is a third of the benchmark's data and half its rate, since the machine could not carry more.

| | before | after |
|---|---|---|
| more CPU | 9.1% and 8.7% | 8.2% and 7.0% |
| more memory, a node | 6.5 and 6.9 MB | 7.4 and 8.0 MB |
| p99 of reads, over that with no backup | 0.85 and 1.13 | 0.74 and 0.91 |
| p99 of writes | 0.80 and 0.98 | 0.69 and 0.80 |

A ratio below 1 shows only that the noise is larger than the effect. In a third run, on a build midway, every cluster's p99 was a second or more, and the backup took 31% more CPU before and 34% after.
A starved node serves its requests in large batches, at under half the CPU, while its backup costs as much as ever. The memory is within 0.02x only for a node with 400 MB or more, if it stays the same there, which we have not measured.

**A find on the way.** The first try with huge pages got none. mimalloc's `no_thp` switches them off for the whole process, so large lanes had lost theirs ([028](028-waiting-for-memory.md)) when that allocator came in.
A process now allows them again for the mappings that ask.

**Next.** Run the benchmark on a quiet machine.
