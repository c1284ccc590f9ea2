# 615 A discarded lane was still awaited

**How it showed.** In a review of [593](593-a-stripe-that-was-called-beyond-repair.md), three holders of a 4+2 stripe were down, and one came back on old lane files with old counts of commits.
A minute later `status` still said that the node was catching up, and to make room on its tmpfs. It named neither the two nodes that would have ended the halt nor `accept-loss`, and counted 8,192 slots where three lanes were gone.

**Cause.** The node finds at the first layer that its pages lack a saved write, and discards them. With under k lanes at hand the controller changes nothing in the stripe, so the map goes on calling the lane returning. `status` judges by the map alone, while the plan also asks whether the node still reports the pages.

**Open.** `accept-loss` goes by the plan, so it lists all three lanes, and gives up no more than that.

**Test.** `known_bug_status_waits_for_a_lane_that_its_node_has_discarded`.
