# 1722 A small host counts once the data fits

Subject: memory. Kind: bug. State: current.

The map records the smallest host that each pod's limit allows for, so a pod with small spare hosts repairs two deaths, and yet no join makes it full.

**Found by** a developer (a model), as the cost of [1411](1411-a-small-host-lowers-no-limit.md). The simulator's seed 92002400 and three of 64 random fleets showed it ([1419](1419-what-is-left-of-room-and-overload.md)).

**How it showed.** Nine hosts of 4 GiB and one of 1 GiB, at 6+2, were filled. After two deaths, some stripes were never repaired.

**Cause.** The small host must then hold a lane of every stripe, so the pod may hold only 29% of what the nine would alone. But that limit makes a half-full pod refuse all writes when the host joins, and gains it nothing. So 1411 left small hosts out, by a guess from the sizes: at most half as large, and at most two in racks.

## The fix

Sizes cannot tell the two cases apart, but the data can. A new cluster counts all its hosts. A host that joins later counts as soon as that lowers no limit, or leaves its pod at most three quarters full. It then counts until it is drained or forgotten. The guess is deleted.

|option|verdict|
|---|---|
|Always count every host|It is what 1411 had to undo.|
|Each node takes the higher limit once it is over the lower|Not built. It needs nothing in the map, but a node that had inherited some long lanes would give up the reserve for good.|
|A flag for each pod|A second, still smaller host would count at once. So would what is left of a host that is drained node by node.|
|**The least memory that counts, for each pod**|A map with no entry means what 0.2.0's means, so neither an upgrade nor a join can make a pod full.|

**A wrong guess.** 1419 put seed 92002400 down to a host of many small nodes that each hold about one lane. It was this bug: the host of one node had been left out. The seed now passes.

**What cannot be fixed.** If a pod has more data than its survivors could hold when the small host joins, no limit brings that repair back. `status` warns of it.

**Cost.** A small pod that forms with one small host, or gets one while it is nearly empty, holds far less than its large hosts would alone. To drain that host gives the room back. There is one more field in the map, in protocol version 3.

**Tests.** `a_full_pod_repairs_with_small_hosts_that_it_formed_with_or_that_joined_in_time`, `small_hosts_do_not_lower_the_limit_of_a_pod_whose_data_needs_it`, `known_bug_a_small_host_that_joins_a_full_pod_cannot_repair_a_second_death`.
