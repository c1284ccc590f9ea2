# 560 The other side gained nodes

Subject: operating. Kind: bug. State: current.

With no store, a status claims nothing once a stripe is split in two that could each rebuild it.

**How it showed.** In two scripts, a partition left a controller with three holders of a 2+3 stripe, four spares, and no store. For as long as that lasted, it said that any host could fail with no loss.
The other side had given that stripe to heirs, and lost them.

**Cause.** [550](550-spares-made-a-majority.md) counted the other side by this side's map. But spares that the map calls silent can come back there, and new nodes can join there. Three such made a majority of the other two holders.

**Fix.** With no store, `status` also says `unknown` if it hears k holders of a stripe and misses k others that do not seem dead. Either part could rebuild the stripe, however many nodes it has.

**Cost.** Only where k is at most m: if k holders of a stripe fall silent while the store is down, `status` tells nothing of any stripe.

Holders that seemed dead were not counted on the far side, nor were layers and the targets of moves, which [563](563-a-dead-holder-came-back-on-the-other-side.md) has fixed.

**Tests.** `a_controller_with_no_store_reckons_with_spares_that_its_map_calls_silent` and `a_controller_with_no_store_reckons_with_nodes_that_join_the_other_side`.
