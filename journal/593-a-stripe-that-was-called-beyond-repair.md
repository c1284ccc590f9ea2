# 593 A stripe that was called beyond repair

Subject: operating. Kind: bug. State: current.

It only waited for a lane to catch up.

**How it showed.** In seed 9580476 a 3+1 stripe had halted, and one of its hosts had lost its memory. The other three lanes were on running nodes, one of them on its way back from its layers.
`status` said to bring the fourth back, or else to run `accept-loss`, which listed its slots as lost.

**Cause.** A stripe stays halted until k lanes are whole, and `status` took every absent lane of a halted stripe for missing. That is so during any such return. Here it lasted, since another program had filled the returning node's tmpfs, of which nothing was said.
The plan that gives lanes up does count a way back, so `accept-loss` would have emptied nothing.

**Fix.** A halted stripe with k lanes that are whole or being given back is only waiting. Its slots are still listed as refused, but are not offered to `accept-loss` or `restore --lost`. A warning names the nodes that must catch up, and their tmpfs.

**Cost.** Each stripe of a status has one more field, `resumes_after`.

**Tests.** `a_halted_stripe_that_waits_for_a_lane_to_catch_up_is_not_offered_as_lost`, and the seed in `status_gives_no_stripe_up_while_a_full_tmpfs_holds_back_its_last_lane`.
