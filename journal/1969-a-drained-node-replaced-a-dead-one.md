# 1969 A drained node replaced a dead one

Subject: memory. Kind: bug. State: open.

A node that joins at a drained address no longer counts as a dead node's replacement, but a smaller server can still lower the limit at once in two ways.

**Found by** a tester (a model) who reviewed [1966](1966-a-smaller-replacement-made-a-pod-full.md), as tried-core-1 and tried-core-4. Both are older than that fix.

**How it showed.** Eight hosts were 72% full. One died, and another was drained and rebooted. The cluster was then full, and `status` no longer listed the dead host.

**Cause.** A drained node leaves no departure, so its next process looked like a new server, and erased another's.

**Fix.** A newcomer that is draining replaces nobody.

**Cost.** If a host that was drained long ago is brought back to replace a dead one, the dead one stays on record for its week.

**Left open, with nothing built.**

|case|what a fix needs|
|---|---|
|A smaller node takes the dead one's own address.|Departures are kept by address, and `status` hides one whose address has a member. The missing memory would count for a week with no sign of it.|
|A small host that never counted is drained and released.|The map must record whether it counted. Without that, one of this and [1731](1731-a-cancelled-drain-left-a-small-host-uncounted.md) stays, and that one costs protection.|

**Tests.** `a_drained_node_that_is_rebooted_replaces_no_dead_one`, `known_bug_a_smaller_node_at_a_dead_ones_address_can_make_a_pod_full`, `known_bug_a_small_host_begins_to_count_when_its_own_drain_is_cancelled`.
