# 5152 A script's snapshot stopped the eviction that it waited for

Subject: memory. Kind: bug. State: current.

**Found by** forks9-1. In a full cache, beside heavy writes in another slot of its lane, a long script got `OOM` at every send.

**Cause.** A [firm snapshot](4222-a-neighbour-starved-a-script.md) that is full makes all other writes of the lane wait. Those included the evictor's and the compactor's, for whose room the script waited. That was the tester's reading, and mending it alone left one script in five failing.

A trace showed the other half. A write that waits takes a place in its slot's line, and eviction spared every key of a slot that had a line. So the lane seemed to have nothing to evict.

**Fix.** Steps that make room for a waiting write may take a further quarter of the lane's length in the snapshot. Clients' writes still wait, so they ask for no more room meanwhile. Eviction spares a slot only while a script or a journal has it.

**Still open.** bounds10-5: if the script's own slot has all that its lane could evict, the script gets `OOM`. It would have to give its slot up, have room made and kept for it, and start again. A lane whose covered keys are all held no longer counts as barren, so that the writes behind such a script wait for room.

**Tests.** `a_write_that_waits_for_a_full_snapshot_keeps_eviction_from_no_key_of_its_slot` and `a_firm_snapshot_that_is_full_takes_a_bounded_amount_more_of_the_steps_that_make_room`.
