# 1401 Unequal hosts limit the whole pod

Subject: map. State: current.

Every node limits its writes to what its pod's survivors could hold, and whole lanes move out of the way of lost ones.

**Found by** a tester of the core under stress (a model), as stress-1.

**How it showed.** Five hosts of 128 MiB and five of 256 MiB, at 6+2, were filled until `OOM`. After one death, 49 of 136 stripes were never repaired, and refused writes and deletes. 0.1.0 had filled every node only as far as the smallest, and so passed.

**Cause.** The limit assumed that lost lanes spread over the survivors in proportion to their sizes. But a host takes one lane of a stripe. The eight survivors of ten must each hold a lane of every stripe, whatever their sizes.

## The options

|option|verdict|
|---|---|
|Each node works out what it could inherit, as [for racks](206-the-reserve-follows-the-racks.md)|Not enough, by reasoning. Only the small nodes would lower their limits. A lane whose owner and parities are all large would grow on, and then fit no small heir.|
|The least of that figure over all nodes|It needs every pair of hosts against every stripe, on each node for each map, and it changes with every move.|
|Every node as the smallest, as in 0.1.0|One small server would waste most of a large pod.|
|**A limit from the sizes alone**|Chosen. A place of all the stripes may take D, if the survivors can hold k+m such places with at most one on a host and m in a rack. Each node finds the same D by bisection. With equal hosts it is the old limit.|

That limit says only that the lanes fit somewhere. Heirs are chosen greedily, and the other lanes stay where they are. So we filled 81 random fleets of up to three kinds of host in the controller's rig, to the nodes' real limits, and killed two hosts of each.
**Five were still not repaired.** We considered a smarter choice of heirs, but parities and data lanes are placed in different plans, and a second death comes later still, so no plan sees the whole problem.

Instead, a full node that may take a waiting lane first moves one of its own to a node that has room (`room_for_heirs.rs`). With that, all of about 190 further fleets were repaired. It also serves equal hosts whose room has come to lie in the wrong place.

Three smaller errors had the same root:

- The bound on parities took the survivors' mean size. It now takes the smallest.
- A large node let one lane grow into a quarter of its own spare room, which no small heir has.
- A departed node counted as large as whichever node was doing the sum. The map now records its memory, from cluster version 3 on. Before that it counts as the largest.

**A wrong guess.** The rig first gave every lane the length of its stripe's longest. Three fleets in 290 then failed for room that real lanes would not have taken.

## What it costs

Unequal small pods hold less. Lanes may fill this much of the nodes' memory, where ten equal hosts fill 0.65:

|code|hosts|share|
|---|---|---|
|6+2|5 of 1 GiB, 5 of 2 GiB|0.43|
|6+2|5 of 3 GiB, 5 of 4 GiB|0.56|
|6+2|8 of 1 GiB, 4 of 2 GiB|0.54|
|4+2|7 of 1 GiB, 3 of 4 GiB|0.36|

A cluster that 0.2.0 filled beyond this refuses writes after the upgrade, until it has shrunk or been given hosts. A lane that must wait for a move is unprotected for that much longer.

## What is left

One small host could lower the limit of all the others, which [1411](1411-a-small-host-lowers-no-limit.md) mends.

One move must free enough for a lost lane, and its taker must have room already. So a lane that is far longer than all others can still wait for good, and `status` warns of that beforehand. In a cluster of several pods the racks are left to the older rule.

**Tests.** Those of `controller/tests/scripts/full_clusters.rs`. About one simulated seed in twenty-five now fills its cluster before the first storm.
