# 1400 Votes outrank the count of nodes

Subject: map. State: current.

A controller that hears most votes replaces silent nodes, however few of the nodes it hears.

**Found by** a tester of the operator's tools (a model), as operator-2.

**How it showed.** Two large hosts, or one large zone, lost power. They had over half of the nodes, and 20% to 41% of the keys stayed unreadable for good. `status` said both that the map could change, and that the controller "replaces none for silence".

**Cause.** A controller that hears under half of the nodes takes itself for cut off. That rule is older than [the vote](701-one-vote-for-each-place.md), which counts places, and nobody had made the two agree. With equal hosts they do.

**Fix.** `QuorumCount` now knows which side has most votes. If the heard nodes do, the controller is on the greater side, and if the unheard ones do, it is on the lesser. Nodes are counted only when neither has, as when many are known to be dead.
The same count decided when a controller stops deferring to another, whether it may put a slow node on probation, and whether `status` may be outdated. All of those follow the votes now.

**Why no test saw it.** Every simulated host had as many nodes as the others, and every rack as many hosts. About one seed in fourteen now has one or two hosts, or a rack, with half of the nodes or more.

**Cost.** None. A replacement still needs two peers to confirm the silence, and must win the vote.

**Test.** `large_hosts_and_zones_that_fall_silent_are_replaced`.
