# 593 A stripe that was called beyond repair

**How it showed.** In seed 9580476 a 3+1 stripe had halted, and one of its hosts had lost its memory. The other three lanes were on running nodes, one of them on its way back from its layers.
For 2.5 s, when the run was stopped, `status` listed the fourth as lost and named `accept-loss`. The seed fails at 11a875fd too.

**Cause.** Not traced. It is not known why the return had not ended, whether it would have, or whether `accept-loss` would have refused.

**Open,** and no fix was tried.

**Test.** `known_bug_status_offers_to_give_up_a_stripe_that_has_k_lanes_on_running_nodes` runs the seed, so a change to the simulator's timing can make it miss the bug.
