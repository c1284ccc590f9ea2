# 4304 A slow recorder is better than none

Subject: failures. Kind: bug. State: current.

Slow and draining nodes record as a last resort, by the same search that finds heirs.

**Found by** zones8-3. Beside one slow host, a lost zone's stripes refused writes to 26 to 81% of the keys. A drain did the same.

**Cause.** Recorders were never chosen from nodes that shed lanes, and a slow node's recordings were ended. A zone of three hosts has no other.

**Fix.** `Placement::search` is the one place that says what protection and writes may draw on: the pod's willing nodes, and then all. A slow node's recording ends only if a pair with fewer slow nodes is at hand.

**Cost.** Those stripes' writes wait for the slow host.

**Test.** `a_slow_or_draining_host_records_if_its_zone_has_no_other`.

**The first form of this fix lost keys** (zones9-1). It also used a node whose drain had ended, and whose operator had been told that it could be stopped. That node was retired with one copy of a zone's recordings. Such a node now records nothing and lends no room, so a zone needs three hosts besides it. Test: `a_host_whose_drain_has_ended_records_nothing`.
