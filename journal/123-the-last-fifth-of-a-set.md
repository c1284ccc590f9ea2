# 123 The last fifth of a SET

Subject: speed. State: current.

No step is left that would pay for its removal. Speed in Kestrel's shape, and the budget of the miss.

**Problem.** To be as fast as a plain cache, a `SET` had to lose another fifth after [122](122-direct-reads.md). Its profile is flat, so we looked for steps to remove. **We found none that pays, and the goals for CPU are missed.**

## Where it stands

`cargo xtask measure kestrel --baseline 75b45f2`, on `b1c4782`: 16 nodes at 6+2, which is the least that has [parity nodes](128-parity-nodes.md). Each figure is the median of the rounds' ratios, with their range.
There were five rounds, and three for the last two rows. [Every run](results/kestrel.md).

| over Redis 7.0 | goal | least | Stripewell | `75b45f2` | Valkey 9.1 | Valkey, two replicas |
|---|---|---|---|---|---|---|
| operations a CPU second | 1.0 | 0.88 | **0.70** (0.68–0.90): missed | 0.63 | 1.08 | 0.74 |
| the same, 16 deep | 1.2 | 1.0 | **0.67** (0.57–0.79): missed | 0.47 | 1.35 | 0.65 |
| read p99 | 1.0 | 1.1 | 1.03 (0.59–2.58) | 0.74 | 1.17 | 0.82 |
| write p99 | 2.2 | 2.5 | 1.37 (0.92–3.84) | 1.05 | 1.17 | 0.88 |
| memory | no worse | | 1.12 | 1.13 | 0.95 | 2.97 |

| over `75b45f2` | goal | least | unpipelined | 16 deep |
|---|---|---|---|---|
| 24 nodes | 1.3 | 1.15 | 1.18 (1.11–1.25) | 1.26 (1.21–1.36) |
| `stripewell up` as it comes | 1.3 | 1.15 | **0.91** (0.90–0.97): missed, and worse | **0.99** (0.96–1.29): missed |

- Taken as ratios of medians, the first two are 0.78 and 0.70. The machine's speed wandered by a fifth between rounds.
- The latencies show nothing. Redis's own p99 was over 600 µs, which is the machine's noise, and hides a round trip.
- The goals were set from eight nodes on another machine, where `75b45f2` had 0.73 and 0.57. It has 0.63 and 0.47 here.
- **`up` is unexplained.** It has no parity nodes, and 64 lanes of 1 MB a node. The guard's counts fell, so what it has lost is in work that the guard does not count, such as compaction or smaller batches.

## The budget

From three rounds on a slower and noisier machine, in µs of CPU, user + kernel:

| | `GET` | `SET` | `GET`, 16 deep | `SET`, 16 deep |
|---|---|---|---|---|
| Redis | 6.1 + 15.8 | 8.6 + 18.6 | 3.0 + 1.4 | 4.3 + 1.4 |
| Stripewell | 4.0 + 14.4 | 26.6 + 41.3 | 1.3 + 1.6 | 11.9 + 3.9 |

Reads are cheaper than Redis's. At 16 deep, with 23% of writes, a `SET` may take 11 µs for a draw, and takes 15.8. Unpipelined, the larger part of the gap is the kernel's: more segments, and waking the parities.

| share of the mix's CPU time, 16 deep | |
|---|---|
| the kernel | 35% |
| waiting for memory in prefetches, at owners and parities | 9% |
| all copies, the replies' among them | 8% |
| hashes: ten pages, and each delta ten times, for undo logs, lanes' logs and frames | 5% |
| comparing, writing and adding deltas | 6% |
| the free map | 4% |
| hundreds of functions, none over 2% | 33% |

## What was tried

| step | result |
|---|---|
| Size classes in the free map (`af3e3e1`, since removed) | 0.97 (quartiles 0.91 and 1.07). The search's misses only moved, to the classes' roots. |
| Prefetching the chosen hole while the free map is updated | 1.10 (0.94 and 1.16), which is noise. With the classes, the free map and the write together were 6.9% of a profile, against 7.1%. |
| One frame for both parities | Not built. With no checksums on frames at all, which removes four hashes where it would remove one, throughput was 0.99 (0.97 and 1.14). The copy that it would save is 0.4%. Each stream also has its own offsets, and is resent by itself. |
| A delta applied where it was received | Not built. A parity must keep the delta for a cut in any case. It makes one copy, into its log, which is 0.65%, and applies the delta from there. |

**The wrong guess** was that ten copies and ten hashes of a delta must add up. They are of bytes in the first-level cache. The time goes to the first touch of each page, and of the code itself, on three nodes.
What would help is fewer lines touched, such as checksums that lie beside their pages. That changes the format of everything that is coded, and was not tried.

**Is `up` slower than it was?** Its rounds above overlap the baseline's. So eff3532 and 75b45f2 were run twice each on 13 virtual machines of 8 cores, in random order, with the eight nodes on four cores.
Each machine's ratio of operations a CPU second had a median of 1.09 unpipelined (0.90 to 1.59) and 1.17 at 16 deep (1.02 to 1.65). We had guessed that the ledger held these small nodes back, but a build with ten times the credit was no faster.
