# 894 The rate of a live import

Subject: speed. State: current.

An import copies at 0.46 of the rate of a Valkey replica's full sync, or 0.27 for small values, where our goal was 0.5.

`cargo xtask measure import` loads three Valkey masters, and copies them to eight nodes at 4+2, or to three fresh replicas. These are two alternating runs on 12 reserved cores of a shared machine, so they are not in the published benchmarks.

| keys a second | Stripewell | Valkey's replicas | the cut-over's comparison |
|---|---|---|---|
| 3 GB, values of 100 B to 4 KB | 127,000 and 147,000 | 286,000 and 304,000 | 206,000 and 237,000 |
| 8 million values of 100 B | 339,000 and 340,000 | 1,040,000 and 1,470,000 | 692,000 and 747,000 |

A replica puts each key in one table. We send it to its owner, and wait until two parity holders have it too. The nodes' threads take over 80% of the time, and the worker's thread under 20%.

We had guessed that larger batches are cheaper. But a transaction searches a list of its copied pages at each write, and writing took 15% of the time in batches of 512 keys. With one master and 2 million keys of 100 B:

| keys in a batch | seconds to copy | share of `LaneTxn::write` |
|---|---|---|
| 512 | 14.4, 16.5 | 15% |
| 64, chosen | 12.2, 13.5, 13.7 | 10% |
| 16 | 11.6, 16.2 | 5% |

**What to try next.** A cluster's snapshot comes slot by slot, so each master keeps about one owner busy at a time, and its worker waits for a whole round before it sends the next. Switching between threads takes about 17% of the time.
Keep several rounds in flight, and let a transaction that is known to be long write in place from its start. Masters are copied side by side, so the rate should grow with their number, but no more than three have been measured.
