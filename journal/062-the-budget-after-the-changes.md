# 062 The budget after the changes

Subject: speed. State: current.

Why a plain cache's CPU was still far off.

**Problem.** The goal was Redis's operations a CPU second, or at least 1.35 times those of `bcef162` unpipelined and 1.8 times 16 deep. The prototypes of
[050](050-where-the-cpu-goes.md) made that look near. After [060](060-a-delta-written-once.md), [061](061-leases-from-the-parities.md),
[089](089-few-peers.md) and [091](091-profile-guided-releases.md), **all of it is missed**.

These are medians of three runs on a quiet machine, with 16 cores for the servers. [performance.md](records/performance.md#speed) has the ranges.
The floor's rows are from 050, whose set-up was harsher: `bcef162` had 0.58 and 0.44 there.

| operations a CPU second, over Redis 7.0 | 8 nodes, unpipelined | 16 deep | 24 nodes, unpipelined | 16 deep |
|---|---|---|---|---|
| `bcef162`, which has no state directories | 0.82 | 0.65 | 0.52 | 0.41 |
| `b17d89a`, with them | 0.74 | 0.54 | 0.50 | 0.42 |
| the same, profile-guided | 0.80 | 0.59 | 0.55 | 0.45 |
| Valkey 9.1 | 0.99 | 1.12 | 1.05 | 1.15 |
| the floor, sending to all peers | 1.01 | 1.37 | 0.90 | 0.98 |
| the floor, sending to 4 peers | 1.10 | 1.57 | 1.02 | 1.48 |

At 8 nodes and 16 deep, a request takes 7.3 µs where Redis's takes 4.0.

**State directories** take 16% more CPU 16 deep, and 5% unpipelined, which is within the noise. That is about the whole of the loss against `bcef162` at 8 nodes. So the gains in the
code have only paid for what else was added meanwhile. At Kestrel's load the same price reads as 0.4%, so that figure says little of a saturated node.
The price was measured at `6d3b2b5` on another machine, where 16 deep gave 112k against the 137k above. No baseline ran beside it, so it is not known whether the machine or the commit was slower.

**Many lanes.** With 16 stripes instead of 128, a request took 6.2 µs against 7.8. Those are means of four paired runs, at 8 nodes and 16 deep, with state directories, on a crowded machine.
The difference is cache misses on each lane's own state at owners and parities, the compaction of very small lanes (0.4 µs at the owner against 0.01), ticks, and counts of leases.
Stripes cannot split yet, so the default stays at many lanes.

**The rest is spread thinly.** Shares of samples 16 deep, from before the changes of 061:

| | |
|---|---|
| sends, receives and epoll | 19%, 4% and 3% |
| `SET` in the keyspace | 12%, of which the free map is 5%, and writing and verifying pages 6% |
| commit | 5% |
| `GET` | 5% |
| prefetching, which is real misses | 6% |
| receiving and applying deltas and acknowledgements | 19% |
| compaction | 4% |
| ticks | 3% |

Unpipelined, system calls are 52%.

**Wrong guess.** Pairs of builds on a crowded machine had shown a sixth gained at 8 nodes, and more at 24 (061). Those were gains over the commit before, which already carried
the log and the new features, and not over `bcef162`.
