# 521 Half the nodes vouched for an old map

Subject: operating. Kind: bug. State: current.

With no store, a status needs over half.

**How it showed.** In seed 2011441 a partition left a controller with six nodes of twelve, and no store. For seconds it said that a 2+3 stripe could bear another failure.
On the other side that stripe had been given to heirs, had lost them, and was halted.

**Cause.** With no store, a controller took its claims back only if it heard under half the nodes. But a controller that hears exactly half may replace the rest, so in an even split the one with the store moves on.

**Fix.** With no store, `status` says `unknown` unless the controller hears over half.

**Cost.** If half the nodes really are silent while the store is down, `status` no longer tells which keys are out.

**Test.** `a_controller_with_half_the_nodes_and_no_store_does_not_judge_by_its_old_map`.
