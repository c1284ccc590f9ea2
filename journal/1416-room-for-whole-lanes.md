# 1416 Room for whole lanes

Subject: memory. State: current.

A pod with few lanes for each node keeps one lane's room free on every node.

**Found by** a developer (a model) with the simulator's seed 91000524. A full cluster of ten equal hosts and ten stripes, at 4+2, lost two hosts. Three stripes were never repaired.

**Cause.** The limit on writes treats lanes as a fluid, and keeps a twentieth for unevenness. Here the eight survivors had room for 7.9 lanes each, and so for 56 of the 60.

**Fix.** With n lanes for each surviving node, writes fill at most n/(n+1) of the survivors' room. From nineteen lanes on, that is within the twentieth, so a cluster with the default stripes is affected only once it has grown sixfold.

**A wrong guess.** We first rounded n up, which is exact for equal lanes. With seven stripes that left one unrepaired, since the lanes on lightly loaded nodes grow a little longer than the rest.

**Cost.** With ten lanes for each node, a cluster holds 4% less, and with five 12% less.

**Test.** `a_full_cluster_with_a_few_lanes_on_each_node_repairs_two_hosts`.
