# 4021 A left pipeline had no claims

Subject: clients. Kind: bug. State: current.

A pipeline that was given up early, or that was merely slow, undid later writes.

**Found by** plain8-2 and record8-2.

**How it showed.** With a timeout of 0.1 s in a failover, 127 to 339 of 600 confirmed writes were undone. With no fault, a pipeline of 10 MB went on undoing writes for 2 s after its reset at a gateway, and for 0.5 s at a node.

**Cause.** The client counted as one that had just written and closed, and keys were claimed only behind a long request.

**Fix and cost.** [One rule at every hangup](4020-one-rule-at-every-hangup.md).

**Tests.** `a_pipeline_that_is_given_up_early_in_a_fault_undoes_nothing` and `a_slow_pipeline_that_is_left_at_a_gateway_runs_before_later_writes`.
