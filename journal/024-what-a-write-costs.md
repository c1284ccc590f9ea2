# 024 What a write costs

Subject: speed. State: replaced in part by 029.

Batch replies, and let reads look back past unsaved writes.

> **Replaced in part by [029](029-when-to-send.md):** holding deltas back.

**Problem.** At the baseline, `8b8ce71`, the 77/23 mix took 1.6 times Redis's CPU without
pipelining and 2.4 times 16 deep. The kernel's side is in `022` and `023`. This is the rest.

**The profile** of a node, 16 deep, has no peak: 60% in the program, 31% in the kernel, and no function above 11%.
The leaders all wait for memory. A rewrite at a new size touches seven pages. The owner reads each whole, to check it,
and each parity takes a miss for every extent and every checksum: about a hundred misses on three nodes, where Redis
has a handful on one. In single runs, with only reads we took 2.3 µs an operation and Redis 3.6; with only writes we took 22.

**Tried**, on six nodes pinned to six cores of a noisy virtual machine, in three alternating rounds. Figures are
microseconds of server CPU an operation. `3209a7a` has each option behind an environment variable.

| | unpipelined | 16 deep | verdict |
|---|---|---|---|
| Redis | 15.7, 13.7, 13.7 | 3.9, 3.2, 3.4 | |
| before | 24.1, 22.8, 23.1 | 8.0, 7.8, 9.1 | |
| **after**: parities prefetch a frame's deltas, tails are contiguous, tiny extents use no vector | 22.8, 22.7, 20.0 | 7.9, 7.1, 7.0 | Kept. |
| after, but a pipeline's replies leave as each is saved | 24.2, 23.7, 19.8 | 8.1, 7.4, 7.7 | Gathering them is kept, for about 4%. |
| after, with peers written to at most every 200 µs | 22.3, 20.8, 22.7 | 8.0, 6.0, 8.6 | No clear gain, and the median write at light load took twice as long. Acknowledgements go once a turn. |
| after, with pages of 512 B | 21.3, 14.1, 22.2 | 7.8, 7.1, 8.0 | No clear gain, for twice the checksums. |
| after, with pages of 4 KiB | 23.7, 20.6, 23.2 | 8.5, 8.1, 8.1 | 14% dearer, 16 deep. Pages stay at 1 KiB. |
| after, with huge pages | 23.5, 19.5, 14.2 | 6.2, 6.9, 8.1 | Perhaps 5%, for **twice the memory** in lanes of 3 MB. |

Huge pages for just the full 2 MB chunks of a large lane would waste nothing. That came later ([028](028-waiting-for-memory.md)).

**Wrong guesses.**

- That prefetching would hide a parity's misses. At first it gained nothing, for two reasons. A masked AVX-512 load of
  four bytes waits for the *next* cache line too. And adding the deltas at the end of the turn was too late: what had been
  fetched was gone again. They are now added after each read of a peer.
- That a p99 of 10 ms at moderate load was a pause of our own. A trace of every turn over 0.6 ms showed only ordinary
  work, catching up after the whole virtual machine had stalled. The same run gave a read p99 of 47 ms, 2.4 ms and 0.28 ms
  in its three rounds. But a write needs three processes to be running where Redis needs one, so it meets more stalls.
- That a p99.9 of 220 ms "while the index grows" was the index. That run begins on a new cluster, whose owners outwaited the
  lease of a former owner that they never had. Founding lanes now write at once, and it is 1.5 ms.

**Looking back.** Under Zipf traffic the hottest keys nearly always have a write in flight, so by read-waits their reads
cost a round trip to the parities. Such a read may just as well be ordered *before* the write, which nobody has been told
of. The danger is a new owner that shows the write while the old one still hides it.

| option | verdict |
|---|---|
| A new owner holds its reads for a whole lease | 350 ms more in every failover. |
| It holds only reads of pages in the parities' tails | The header is always among them. |
| **Look back only past writes under 10 ms old; a new owner waits 12 ms** | Chosen. It leans on the same bound on drift as leases do. |

With a third of the traffic on one key, that key's median read was 95, 82 and 88 µs when it waited, against 63 for other
keys. Looking back, it was 60, 60 and 38, against 63, 66 and 41.

**What is left.** The goal of a plain cache's speed is missed; [performance.md](records/performance.md) has the figures.
Nothing above changes how many pages a write touches, and that is the cost. [027](027-a-chart-outside-the-lane.md) takes that up.
