# 550 Spares made a majority

Subject: operating. Kind: bug. State: current.

With no store, a status counts only the holders that it hears.

**How it showed.** In a script, a partition left a controller with seven nodes of twelve, and no store. Four of them held no lane. For as long as that lasted, it said that a 2+3 stripe could bear another failure.
The other side had given that stripe to heirs, and lost them.

**Cause.** [521](521-half-the-nodes-vouched-for-an-old-map.md) took it that a controller with under half the nodes replaces nobody. But it still calls the others silent, and a silent node with no lane is no longer counted. So five nodes were a majority against three holders.

**Fix.** With no store, `status` says `unknown` if the nodes that it misses are as many as the holders that it hears.

**Cost.** In a cluster with idle nodes, it says so after fewer have fallen silent.

**Test.** `a_controller_with_no_store_does_not_take_nodes_without_lanes_for_a_majority`.
