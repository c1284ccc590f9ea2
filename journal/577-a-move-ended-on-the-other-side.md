# 577 A move ended on the other side

Subject: operating. Kind: bug. State: current.

With no store, a status claims nothing while it misses the target of a move.

**How it showed.** Scripts split one stripe at random, after stops, pauses and drains, and then killed nodes on the side with the store. Two of about 1,950 failed.
A controller with no store heard all five holders of a 2+3 stripe, and said that any three hosts could fail. The other side had ended a move, and its target had then died.

**Cause.** [563](563-a-dead-holder-came-back-on-the-other-side.md) counted a move's target only towards the k places that could rebuild a stripe elsewhere. But to end a move takes one change of the map, and no other holder need hear of it.

**Fix.** With no store, `status` says `unknown` while it does not hear the target of a move.

**Cost.** It says so too if the move never ended, and the target has simply failed.

**Test.** `a_controller_with_no_store_counts_on_no_holder_that_a_move_may_have_replaced`. Some 6,000 of the random scripts then passed, those two among them.
