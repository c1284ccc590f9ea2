# 4140 A gateway lent one user's floor to all

Subject: clients. Kind: bug. State: current.

One write of a user whose floor was 140 s ahead gave that lead to every user's tickets at its node.

**Found** by floors9-1, in a check of [4127](4127-each-user-has-a-floor.md). In the next failover, 11 to 20 of 20 other users' writes got `UNCERTAIN`. With no fault, their watched transactions got false nulls, and their own floors went ahead.

**Cause.** A gateway kept what a refusal had taught for each node. That was right only while a lane had one floor.

**Fix.** It keeps that for each login and node.

**Cost.** At a node whose clock is wrong, each login has its own first try refused. The user whose floor is ahead can still get `UNCERTAIN` in a failover.

**Test.** `one_user_s_floor_moves_no_ticket_of_another`.
