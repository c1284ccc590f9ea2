# 4105 One user spoiled the receipts of all

Subject: clients. Kind: bug. State: current.

A flood of numbers from the future filled a table for good, and then pushed the floor ahead of the clock.

**Found** by rights8-5: ten seconds after the user had left, others' repeats and new tickets got `UNCERTAIN forgotten`.

**Cause.** `SETTLE` needed no right. A full table was shared by client, which a user picks at will. A receipt whose number is still to come cannot be forgotten, and nothing bounded those. And a lead of a second was tolerated beyond a floor that each such request then raised.

**Fix.** `SETTLE` needs the right to some write. Buckets and long replies are shared by user ([4100](4100-a-receipt-knows-its-origin.md)). Clients that are ahead get at most half of a bucket. A lead is tolerated only where a floor has already sent clients ahead. A gateway now follows any refusal that moves its numbers by 0.1 s.

**Cost.** A node whose clock is slow has half the room, before it has its clients take new numbers. A request that is ahead of the node's clock looks through one bucket.

**Test.** `one_user_s_flood_costs_another_no_receipt_and_no_new_ticket`, `a_user_that_may_not_write_saves_no_receipt`.
