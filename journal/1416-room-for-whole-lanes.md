# 1416 Room for whole lanes

Subject: memory. Kind: bug. State: current.

A pod with few lanes for each node keeps one lane's room free on every node.

**Found by** a developer (a model) with the simulator's seed 91000524. A full cluster of ten equal hosts and ten stripes, at 4+2, lost two hosts. Three stripes were never repaired.

**Cause.** The limit on writes treats lanes as a fluid, and keeps a twentieth for unevenness. Here the eight survivors had room for 7.9 lanes each, and so for 56 of the 60.

**Fix.** With n lanes for each surviving node, writes leave room for n+1 lanes, or else for n rounded up and a twentieth more, whichever is less. From nineteen lanes on, that is within the usual twentieth. So a cluster with the default stripes is affected only once it has grown sixfold.

**Wrong guesses.** We first only rounded n up, which is exact for equal lanes. With seven stripes that left one unrepaired, probably since the lanes on lightly loaded nodes grow a little longer than the rest.
Always to leave room for n+1 took 8% from a pod whose lanes divide evenly, and an older script could no longer fill it.

**Cost.** With ten lanes for each node, a cluster holds up to 4% less, and with five up to 12% less.

**Test.** `a_full_cluster_with_a_few_lanes_on_each_node_repairs_two_hosts`.
