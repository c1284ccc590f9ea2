# 4218 A full cache left no room for a rebuild

Subject: memory. Kind: bug. State: current.

**Found by** studio8-5. Two of ten hosts died and were rebuilt, and then two more. The cluster stayed degraded, though nearly all its keys could have been evicted.

**Cause.** Lost hosts still count towards the limit on writes, so that a loss refuses no write. Only a denied claim started an eviction, so a cache stayed at that limit.

|option|verdict|
|---|---|
|Lower the limit while eviction is on.|Keys that must stay would get `OOM` after a loss.|
|Have the controller ask for room once it lacks some.|By then the stripes that need it cannot save a deletion. It also needs a new message.|
|**Evict down to the limit that the smaller pod would have.**|Chosen. It follows from the map, and refuses no write.|

**Fix.** `eviction/pressure.rs` takes the excess for a denied claim, once lost nodes have been out of the map for 15 s. A host that restarts is not lost.

**Cost.** The cache shrinks with its cluster: by a quarter, if two of ten hosts stay lost.

**Test.** `a_full_cache_that_has_lost_two_hosts_makes_room_to_rebuild_two_more`.
