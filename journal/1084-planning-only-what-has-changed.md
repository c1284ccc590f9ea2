# 1084 Planning only what has changed

Subject: map. State: open.

The controller's longest turn is three to six times shorter from 240 nodes on, but still grows with the cluster.

## The problem

A failover should take no longer at 4,000 nodes than at 40. The guess was that replacing the holders was slow. Timing each statement of a plan showed a larger cost: the search for moves, which a calm cluster makes every second, took 60 to 74 ms at 4,000 nodes. A failover can wait behind it.

## What changed

- Each pod's band asked for the heaviest lane once for each node, and each answer read every stripe. It is now kept.
- A pod in which the last search found nothing is not searched again until its stripes or members change. One pod in each plan is searched all the same, since free memory is not part of that comparison. So a cluster of one pod plans as before.
- Each pod's groups walked all 16,384 slots. They now share one walk.
- The life cycle of places passes over a stripe whose holders are all whole and well.

The gain of each was not measured alone.

## Figures

`timings::cost_of_the_vote_when_a_host_dies`, with the real controller and scripted nodes. Three runs each, in turn, on a shared machine and with debug assertions. Cells are the longest turn in ms.

|nodes|calm, before|now|when a host dies, before|now|
|---|---|---|---|---|
|40|2.3 to 3.5|0.9 to 1.3|2.6 to 4.6|3.4 to 3.9|
|240|20 to 26|5.0 to 6.4|21 to 25|5.5 to 6.4|
|960|71 to 80|9 to 12|67 to 77|10 to 14|
|4,000|93 to 124|38 to 47|107 to 133|35 to 39|

In `timings::a_failover_beside_a_dead_rack`, a host dies while a rack of ten hosts has yet to be rebuilt. It has heirs after 15 ms of the script's time, just as with no dead rack, at 960 nodes and at 4,000.

## What is left

No single cost stands out any more. At 4,000 nodes, a review of the members takes 7 ms, the nodes' loads 6, the roles of groups up to 6, copying and comparing the map 3, and taking the new version in 10.
All of them read every member or every stripe. To be rid of them, the map must be kept by pod, with its parts shared between versions.
