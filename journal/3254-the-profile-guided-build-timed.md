# 3254 The profile-guided build, timed

Subject: speed. State: open.

The release's build takes about a tenth less CPU than a plain one. With it, the pipelined mix has 0.76 of Valkey's rate, and JSON 0.53, which is short of its goal.

## The training

Code that the training never runs is compiled for size. It had hash edits, scripts and a rebuild, but no TLS, no ticket, no gateway and never more than 16 connections to a node. Two more clusters now cover those.
The four clusters train at once where there are eight cores for each. `cargo xtask release` then took 435 s on 32 cores, beside two other builds: 201 s for the first build, 71 s for the second, and the rest for training and packing. It was not timed with the clusters in turn.

## The figures

Requests per CPU second over Valkey 9.1's, with every node's CPU, on a quiet machine with 32 cores. Each figure is one run: the median of seven rounds that alternate with Valkey. The three builds ran at the same time, each on ten cores, and changed cores between runs.
*Before* is 85a6a371. The others have entries 3250 to 3253. No answer was wrong.

|load|before, plain|plain|profile-guided|least that counts|goal|
|---|---|---|---|---|---|
|77% reads, 16 deep|0.61, 0.64, 0.64|0.68, 0.68, 0.67|0.76, 0.68, 0.80|0.65|0.88|
|the same on five small nodes|0.52, 0.48, 0.52|0.51, 0.59, 0.55|0.59, 0.61, 0.60|0.60||
|16 deep, JSON|0.50, 0.50, 0.37|0.51, 0.49, 0.51|0.55, 0.51, 0.53|0.60|0.8|
|`HINCRBY` of an inventory|0.48, 0.46|0.47, 0.46|0.52, 0.64|0.4|0.6|
|a script of three calls|0.76, 0.68|0.70, 0.65|0.79, 0.89|0.55|0.8|
|4,900 connections|0.93|0.90|1.00|0.90|1.2|
|the same with TLS|1.22|1.26|1.38|1.30|1.7|
|requests a second on four cores, TLS|1.54|1.46|1.54|1.10|1.3|

So [3250](3250-logs-that-shrank-at-every-turn.md) gains the mix 1.07 here, and not the 1.12 of a busy machine. It gains nothing where values compress, since those deltas were already small enough.

## The worst commands

These are plain builds on the same kind of machine: µs of all nodes' CPU for an operation, 16 deep, on five nodes at 3+2. Each cell has three runs, each the median of five alternating rounds. The load reports any error, and met none, but compares no value.

|operation|Valkey|before|after|ratio before|after|
|---|---|---|---|---|---|
|`SET` of 100 KB, 100 MB at the owner|39, 36, 38|993, 910, 933|570, 526, 601|0.04|0.07|
|the same with 1 GB|40, 35, 40|918, 813, 969|522, 461, 532|0.04|0.08|
|`SET` of 10 KB|8.4, 6.9, 8.3|84, 79, 88|49, 45, 46|0.09|0.17|
|`GET` of 100 KB|35, 31, 31|66, 67, 75|51, 47, 56|0.46|0.65|
|`BITCOUNT` of 100 KB|10.5, 8.5, 9.7|112, 112, 108|25, 22, 28|0.09|0.39|
|`RPUSH` and `LPOP`, 20 elements|4.0, 3.4, 3.7|33, 32, 39|20, 15, 22|0.11|0.20|
|`LPUSH` and `LTRIM`|3.8, 3.0, 3.8|30, 29, 32|27, 19, 25|0.12|0.15|
|`PFCOUNT`|1.5, 1.6, 1.5|16, 15, 19|9.3, 12, 11|0.10|0.14|
|`HSET` of an inventory|2.8, 2.5, 3.0|14, 9.8, 15|12, 11, 12|0.20|0.24, within the noise|

A `SET` of 100 KB still faults 30 pages even with 1 GB, since a cluster at 3+2 has no surplus to lend its logs.

## Where the mix spends its time

This is from `perf`, before those changes, at 6+2 with 165 MB a node. The owner has three quarters of the time.

|share of the owner|noise|JSON|
|---|---|---|
|sending and receiving, in the kernel|33%|27%|
|the logs' room, in the kernel|14%|0%|
|compressing||16%|
|expanding||11%|
|locating and prefetching|9%|6%|
|copying and hashing pages|6%|5%|
|other copies|4%|4%|
|the free map|3%|4%|
|all else, with no function over 3%|31%|27%|

The logs also took 25% of each parity. To remove them altogether should have gained the mix of noise 1.2, and a fifth of their time is left.

**The encoder was not made faster.** It takes 2.1 µs for 980 B when all is in the cache, and the decoder 0.42. Compiled for AVX2 and BMI, it took 2.80 µs against 2.74 in the same run. Its time is one chain for each match: a hash, the index, the dictionary, the length, and then the next hash. The first two loads miss the first-level cache, and wider vectors shorten nothing.
Two values that are compressed in step would overlap their chains, but only a pipeline has two at hand. Even with no cost at all for compressing, JSON would reach about 0.61.

**`HSET` of an inventory** was not improved either. The codec has 40% of its instructions but 22% of its owner's time, so a pass that expands and edits at once could gain a tenth at most. The rest is the path of every write.
