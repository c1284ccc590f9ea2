# 3751 The figures, measured again

Subject: speed. State: open.

The published tables are of b1045864 and ae64b18b, on larger nodes. Writes are much cheaper than in 71530dfe, but most goals for speed and rebuilds are missed.

**Problem.** The tables were hundreds of commits old, and their nodes held under a gigabyte.

All runs were on a machine of 32 cores that ran nothing else, though its host had other tenants. To fit in the time, four suites shared it, each on cores of its own. Only the README's table, the rebuilds and the threaded peak had it alone.
The runs' figures were copied to `journal/results` with four digits, without their timelines. No run had a wrong answer.

## The release could not be built

`cargo xtask release` failed three times at b1045864. Twice its message was kept: `MOVED`, as the training read its four large sorted sets. Those had become [hot keys](3000-fronts-for-a-hot-slot.md), and the training follows no redirection. CI does not make a release, so nothing had noticed.
With a high `--hot-key-reads` it succeeded, once. Turning fronts off would have left the search for crowds untrained.

## Against the goals for speed

These are requests per CPU second over Valkey 9.1's, at 6+2 on nodes of about 200 MB, by the rig of [3254](3254-the-profile-guided-build-timed.md). Each figure is one run of five or seven alternating rounds.
The first two columns took turns with each other. The third ran an hour later.

|load|71530dfe, plain|b1045864, plain|ae64b18b, profile-guided|least that counts|
|---|---|---|---|---|
|4,900 connections|0.80, 0.79, 0.79|0.98, 0.86, 0.94|0.89, 1.02, 0.97|0.90 on this rig|
|the same with TLS|1.07, 1.15, 1.07|1.29, 1.30, 1.23|1.27, 1.28, 1.29|1.30 on this rig|
|16 deep|0.60, 0.55, 0.62|0.61, 0.60, 0.65|0.56, 0.69, 0.70|0.65|
|the same on five small nodes|0.39, 0.39, 0.35|0.53, 0.55, 0.55|0.60, 0.56, 0.56|0.60|
|16 deep, JSON|0.47, 0.50, 0.48|0.47, 0.53, 0.49|0.53, 0.55, 0.50|0.60|
|`HINCRBY` of an inventory|0.25, 0.20, 0.21|0.54, 0.46, 0.46|0.58, 0.59, 0.51|0.4|
|`HSET` of an inventory|0.20, 0.21, 0.19|0.27, 0.26, 0.26|0.26, 0.34, 0.28|0.4|
|a script of three calls|0.41, 0.40, 0.37|0.74, 0.74, 0.65|0.78, 0.84, 0.82|0.55|
|requests a second on four cores, TLS|1.42, 1.56, 1.39|1.42, 1.53, 1.38|1.54, 0.89, 1.46|1.1|
|a write's median over Valkey's, at Kestrel's rate|18, 18, 14|3.4, 3.3, 3.7|3.9, 3.0, 3.1|at most 2|

A second cluster of the same plain build ran beside it, and differed by up to 0.07, so smaller differences mean nothing. That rig's p99 was the machine's noise, at 1 to 6 ms for Valkey too.

- **Larger nodes did not help.** The guess was that they would. With 2 GB a node at 3+2, pipelines have 0.47 of Valkey's rate, and had 0.35 in the plain build. The cause was not traced.
- **`BITCOUNT` of 100 KB is slower in the profile-guided build**: 4,600 a CPU second against 11,200. The training has no `BITCOUNT`, so it is probably compiled for size.
- **Reads of one key** no longer beat Valkey's without TLS. The load comes from one address, and so reaches only one front, which is the likely cause.

## Failures

One death at 3.2 GB a node meets the goal for the longest wait. It misses those for read p50 (2), read p99 (5), the busiest source (580 MB/s) and CPU (12 s a GB). Two deaths at once take 1.5 times as long as one, by the medians.

A silent host among ten, on shaped links and seven shared cores, cost a longest wait of 0.16, 0.14 and 0.13 s. It cost 256, 208 and 106 ms of pod time, against a goal of 50. An earlier release had 44 ms on a quiet machine. It was not run beside these, so this may be a regression or the neighbours' noise.

## What was dropped

The peaks of memory, memory after deletes and with small values, and `tight` ran out of time or were not begun. Their tables and rows are gone from the documents, with the older table of sixteen nodes and the pictures.
Overload at five times capacity and with thousands of connections was not measured.
