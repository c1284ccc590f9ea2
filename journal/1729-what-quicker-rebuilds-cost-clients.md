# 1729 What quicker rebuilds cost clients

Subject: rebuilding. State: current.

A rebuild under load now takes under half as long as in 0.2.0, and in two runs of three its reads' p99 was nearly three times as high.

[1403](1403-a-floor-under-every-rebuild.md), [1413](1413-a-busy-source-says-so.md) and [1414](1414-a-floor-behind-the-clients-queue.md) changed a rebuild's pace, and nobody had measured clients since.

We ran `cargo xtask measure rebuild failover/kill` three times for 0.2.0 and for 2fb4b763, in turn, with release builds on 32 cores that ran nothing else.

||0.2.0|now|
|---|---|---|
|no load, 7 nodes: protected after, s|0.94, 1.12, 0.93|0.87, 0.98, 1.39|
|12 nodes|1.90, 1.24, 5.96|0.86, 0.86, 0.97|
|24 nodes|1.92, 6.08, 2.15|1.12, 0.90, 1.00|
|under load: protected after, s|10.7, 11.1, 8.76|4.11, 3.60, 4.17|
|read p99 meanwhile, over calm|6.60, 5.56, 7.32|17.1, 2.89, 18.9|
|pod time lost, ms|191, 11.3, 13.4|28.0, 37.9, 26.6|
|longest outage of a key's reads, ms|405, 80, 75|77, 92, 84|

No answer was wrong.

**The cost.** By the medians, twice as many requests take over 20 ms. The p99 is less sure: the two high runs are those in which the virtual cores waited for their host, 18 s and 75 s in all, against 2 s in the low one.
The comparison is of two whole builds. On loopback the floor itself is far below these rates, so it is the dropped rests that show here. What the floor costs on a full link is known only from 1403's model.
