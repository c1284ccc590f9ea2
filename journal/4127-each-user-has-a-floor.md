# 4127 Each user has a floor

Subject: clients. Kind: bug. State: current.

Forgetting a user's receipt raised the floor of all, so one user could hold that at the present, or send it ahead through a reshape.

**Found** by rights9-2 and rights9-4, in a check of [4105](4105-one-user-spoiled-the-receipts-of-all.md). With most slots taken by numbers from the future, a trickle had others' tickets refused at an age of 20 ms. A split of such a table put the floor 131 s ahead.

**A wrong guess.** [4100](4100-a-receipt-knows-its-origin.md) held that keeping others' *receipts* was enough, and that the floor would lag by the time that it takes to replace a table. But a user chooses how many slots take part in that.

|option|verdict|
|---|---|
|Bound each kind of slot that stays: those ahead, notes, and their marks.|By estimate, the luckiest of 4,000 buckets would still bring the floor within about 10 ms, and a small table closer.|
|Refuse a request that would bring the floor within a second.|It would refuse an honest crowd in a full cluster, whose tables are tiny.|
|A floor for each user in the lane's first page.|There is no room.|
|**A floor for each user in a slot of the table.**|Chosen. It is copied, ages and is covered as any slot is.|

`default` keeps the common floor. A floor's slot is never evicted, and takes the place of its user's oldest. A flush or a restore counts it for every class of clients.

The fuzzer found one mistake at once: a copied floor could evict a receipt, and so make a second floor for its own user.

**Cost.** A ticket of any user but `default` reads one more bucket. Floors are made only from cluster version 5, since a node of 0.4.0 would run a ticket that only such a floor refuses. Numbers that a user has left ahead of the clock still make all clients take new numbers after a flush.

**Test.** `one_user_raises_no_floor_for_another_and_still_runs_nothing_twice`, `clients_that_break_every_rule_damage_no_lane`.
