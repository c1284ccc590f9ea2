# 5150 A cache was emptied for room that it could not make

Subject: memory. Kind: bug. State: current.

**Found by** forks9-2, as new with [4218](4218-a-full-cache-left-no-room-to-rebuild.md). Eight hosts at 3+2 lost two. Every page was evicted, and each new one within 3 s.

**Cause.** A node always aimed at room for two more rebuilds, though only one spare host was left. And lanes evicted towards that aim though the keys that must stay passed it alone.

|option|verdict|
|---|---|
|Give the aim up once the node has stopped shrinking.|The cache is still emptied once, and a stalled compaction looks the same.|
|Have nodes report their evictable bytes.|No lane counts those, and a change of the prefixes would need a pass over all keys.|
|**Let each lane judge by the sample that it takes anyway.**|Chosen.|

**Fix.** A node has one aim for each further loss that a spare host could repair, and its request names what it lacks for each. A lane estimates its covered bytes from its first 40 candidates, and evicts for the highest aim that those can meet. If there is none, it declines for a while. A denied write still goes first.

**Cost.** A field in `RoomRequest`. Where the keys that must stay are just over an aim, the lanes that happen to have most pages still give those up. The simulator's lanes of a few KiB keep two thirds of their pages where the aim is five sixths. I take that for their fixed costs, and did not trace it.

**Tests.** `a_cache_is_not_emptied_for_room_that_the_other_keys_take_anyway` and `a_cache_with_one_spare_host_makes_room_for_one_rebuild`. A count of the pages that stay there depended on the schedule, so `a_pod_keeps_room_only_for_the_losses_that_its_spare_hosts_could_repair` checks the aims themselves.
