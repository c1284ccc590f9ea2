# 143 The owner's budget, and why `up` gains little

Subject: speed. State: current.

The goals for CPU are still missed, and would be even if a write's transaction were free.

**Problem.** [142](142-fewer-waits-at-the-owner.md) and [144](144-a-write-beyond-its-commit.md) removed what they found. **The goals for CPU are still missed.** This is where the rest goes.

## What 142 gained

`a82c80b6` beside the same with only the changes of 142, on a machine that ran nothing else. There were ten alternating runs, each on a fresh cluster. Figures are µs of CPU an operation: the median, and the range.

| | before | after | gain, by medians | by means |
|---|---|---|---|---|
| Kestrel's shape, 4 GB | 27.4 (23.1–29.3) | 26.4 (24.1–32.0) | 1.04 | 1.00 |
| the same, 16 deep | 7.1 (5.4–7.7) | 6.5 (6.0–7.7) | 1.10 | 1.03 |
| `stripewell up` | 26.9 (21.9–30.2) | 23.1 (20.7–27.6) | 1.16 | 1.11 |
| the same, 16 deep | 7.0 (6.0–8.3) | 6.5 (5.9–8.0) | 1.07 | 1.07 |

**These runs resolve none of it**: every median is within the other's range, and nothing in the changes could give 1.16 unpipelined. The finer measurements of 142 add up to at most 7% at 16 deep, and 2% unpipelined.

## Beside Redis

`92175d64`, in Kestrel's shape with 4 GB, on such a machine. Each cell is the median of six runs, in µs of CPU, user + kernel.

| | `GET` | `SET` | the mix | `GET`, 16 deep | `SET`, 16 deep | the mix, 16 deep |
|---|---|---|---|---|---|---|
| Redis 7.0 | 5.3 + 14.2 | 7.2 + 13.6 | 6.0 + 13.5 | 2.8 + 1.2 | 4.4 + 1.5 | 3.3 + 1.3 |
| Stripewell | 3.9 + 13.1 | 20.0 + 23.1 | 9.7 + 18.2 | 1.2 + 1.2 | 13.4 + 4.5 | 4.2 + 2.2 |

That is **0.70** (0.68–0.75) of Redis's operations a CPU second unpipelined, and **0.75** (0.63–0.80) at 16 deep. The least that was asked is 0.88 and 1.0.
For a draw at 16 deep, a `SET` would have to take 12 µs on its three nodes, and takes 18.

## Inside the owner

Shares of all the servers' CPU time, in profiles of a busy machine. [144](144-a-write-beyond-its-commit.md) has the kernel and the parities.

| | Kestrel's shape, 16 deep | unpipelined |
|---|---|---|
| parsing, and hashing keys | 2.5% | 1.1% |
| waiting for buckets, records and pages, in batches | 6.0% | 2.8% |
| direct reads | 2.6% | 1.1% |
| dispatch, and copying values into replies | 6.7% | 2.1% |
| a write: choosing a hole, and waiting for its pages | 5.5% | 1.9% |
| verifying five pages | 3.1% | 1.0% |
| its delta, its undo log, its bytes and four new checksums | 3.5% | 0.9% |
| its copies for the log and the two parities | 3.9% | 1.1% |
| the index, the command, the layers around them, and looking back | 4.0% | 2.5% |
| compaction and expiry | 1.5% | 1.0% |

At 16 deep a write's five rows come to 20%, and a draw needs 25%. **So even with all five gone it would miss.** Unpipelined they come to 7%, and 0.88 needs 20%.
What is left is the design's: a write touches cold pages on three nodes, and is checked wherever it lands.

## `stripewell up`

It has eight nodes at 4+2, which is too few for [parity nodes](128-parity-nodes.md). So each node has seven peers, and 64 data lanes of a megabyte.

| share of CPU time: `up`, Kestrel's shape | 16 deep | unpipelined |
|---|---|---|
| sending | 26.0%, 22.2% | 48.5%, 46.9% |
| compaction: a small lane has few holes to choose from | 3.0%, 1.5% | 1.5%, 1.0% |
| renewing leases, which is done for each lane | 1.0%, 0.4% | 0.9%, 0.4% |
| faulting in the end of a lane, which moves to and fro | 0.9%, 0.0% | 0.3%, 0.0% |

Its logs are also cut short and grown again, for 2% at 16 deep, since so little data earns no surplus ([109](109-one-ledger.md)). That and compaction are paid for memory, and stay.

**It spends little that the other shape does not. It lacks that shape's gain.** Unpipelined, two thirds of its time is the kernel's, and it makes the same 1.33 sends and 2.42 segments a request as `75b45f2` did.
To be 1.15 times as fast, it would have to lose two fifths of all its time in the program. Kestrel's shape got there with two peers a node, and `up` would need twelve nodes for that.

## Goals and results

At `ffe3a8f`, a plain build on a quiet machine: ratios of the medians of three alternating rounds, and the range of the rounds' own ratios. [results/kestrel.md](results/kestrel.md) has the sizes.

| | goal | the least that counts | result | |
|---|---|---|---|---|
| operations a CPU second over Redis's, unpipelined | 1.0 | 0.88 | 0.81 (0.75–0.85) | **missed** |
| the same, 16 deep | 1.2 | 1.0 | 0.80 (0.66–0.80) | **missed** |
| read p99 over Redis's | 1.0 | 1.1 | 0.69 (0.68–0.70) | met |
| write p99 over Redis's | 2.2 | 2.5 | 0.97 (0.95–0.98) | met |
| `stripewell up` over `75b45f2`, unpipelined | 1.3 | 1.15 | 0.98 (0.90–1.04) | **missed** |
| the same, 16 deep | 1.3 | 1.15 | 1.24 (1.07–1.33) | **missed**, but over the least |
| 24 nodes over `75b45f2`, unpipelined | 1.3 | 1.15 | 1.21 (1.19–1.24) | **missed**, but over the least |
| the same, 16 deep | 1.3 | 1.15 | 1.42 (1.36–1.42) | met |
| memory over `75b45f2`'s | 1.0 | | 0.99 | met |

In Kestrel's shape that is 1.44 and 1.66 times `75b45f2`. The latencies are mostly the machine's: in these rounds `75b45f2` met both goals too, at 0.74 and 1.14.
