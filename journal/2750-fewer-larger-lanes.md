# 2750 Fewer, larger lanes

Subject: speed. State: current.

A cluster forms with about 24 data lanes a node, not 80, and `status` says when it needs more.

**Problem.** The 80 of journal/031 let a cluster grow eightfold, at a time when its stripes could not change. Since journal/980 they can.
Each lane has its own first page, directory and logs, and a lane of under 2 MiB gets no huge page. So every request paid for growth that may never come.

## What it gains

Requests per CPU second, over those with 80 lanes. Five nodes at 3+2 with state directories, 77% reads, Zipf keys, 16 deep. Each figure is the median of 11 to 13 alternating rounds.

|data lanes a node|110 MB a node, on a busy machine|the same on a quiet one|1.3 GB of data a node, 2.2 GB with parity|
|---|---|---|---|
|40|1.22|||
|32|1.25|||
|**24**|**1.40**|**1.40**, and 1.45 for only `SET`|**1.12**, and 1.11 for only `SET`|

With 1,000 connections and no pipelines, the large nodes gain nothing (1.02). The large nodes' figure is weak: two other clusters with 24 lanes, which differed only in their heaps (journal/2752), were as little as 1.02 ahead in the mix, and 1.10 to 1.15 for `SET`.

## What it costs

The controller's 394 scripts were run at the new default. Eleven failed, and they are the bill:

|what|with 80|with 24|
|---|---|---|
|Growth until some node's memory is a tenth from the mean|eightfold|about 2.3-fold|
|Parity lanes after two of eight nodes die at 4+2, with no host to move one through|within a tenth|14 on one node, for a mean of 16|
|Lanes moved when a ninth node joins|its share|41, for a share of 32|
|Peak of the lanes while ten nodes change from 4+2 to 10+2|under 1.575x|1.60x, since the least batch is a larger part|
|Changes of the map in a rebuild|under one for ten lanes|more than that, for under a third as many lanes|

Those scripts now ask for 80 lanes, as a cluster of 0.3.0 has, and two new ones grow a cluster at the default. The tests of real processes keep 80 too, so that no fault test's workload changed.
`up`, the torture runs, the check of the promises and the benchmarks use the default.

A dead node still has 32 lanes at 6+2, which is more than the 23 other hosts of a full pod, so as many hosts can share its rebuild. The rebuild's time was not measured again.

## The rules

- A lane holds at most 4 GiB. So a node of over 48 GiB gets one data lane for each 2 GiB.
- `status` asks for more stripes under ten data lanes a node, or when the mean lane passes 2.5 GiB. It says nothing while lanes are tiny, or if the slots allow few more.

Six lanes a node gain no more on nodes of 550 MB, and leave no room to grow. Forty would have passed more of the scripts, for half the gain.
