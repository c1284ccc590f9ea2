# 4035 A lone left write was in no line

Subject: clients. Kind: bug. State: current.

A gateway claims the key of a lone write too, if its client hangs up on it behind a claim or a long request.

**Found by** order9-1, in 80f5cd4c.

**How it showed.** While a stranger's left scripts claimed a slot, 31 to 40 of 40 confirmed writes were undone by ones whose clients had closed at a gateway 0.3 s before.

**Cause.** [To spare links](4020-one-rule-at-every-hangup.md#at-a-gateway), a gateway made no claim for a lone write, since its node had it in its key's line. But a write that waits for a claim on a whole slot is in no key's line.

**Fix.** That exception is deleted. **Cost.** One more link for each such client, as in 0.4.0.

**Test.** `a_lone_write_that_is_left_at_a_gateway_behind_a_stranger_s_script_undoes_nothing`.
