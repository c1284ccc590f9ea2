# 615 A discarded lane was still awaited

Subject: operating. Kind: bug. State: current.

`status` goes by what the node has kept.

**How it showed.** In a review of [593](593-a-stripe-that-was-called-beyond-repair.md), three holders of a 4+2 stripe were down, and one came back on old lane files with old counts of commits.
A minute later `status` still said that the node was catching up, and to make room on its tmpfs. It named neither the two nodes that would have ended the halt nor `accept-loss`, and counted 8,192 slots where three lanes were gone.

**Cause.** The node finds at the first layer that its pages lack a saved write, and discards them. With under k lanes at hand the controller changes nothing in the stripe, so the map goes on calling the lane returning. `status` judged by the map alone, while the plan also asked whether the node still reported the pages.

**Fix.** Both use one rule, `Stripe::is_discarded`. `status` leaves out the layers of a place that has lost one, so the place adds no slack, and its slots are listed.

**Test.** `status_waits_for_no_lane_that_its_node_has_discarded`.
