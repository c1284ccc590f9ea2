# 2050 A node was filled before it gave its program back

Subject: memory. State: current.

A node now gives back the pages that only its start needed in the turn in which it gets its first map.

**Who found it.** The suite. `hundreds_of_lanes_in_a_state_directory_stay_within_the_bound` failed in 6 of 7 runs on an idle machine, with 55.7 MB against a bound of 50.5, and passed on a busy one.

**The cause.** The node [divided and unmapped its program](1412-a-fault-maps-a-whole-folio.md) at its first housekeeping after the map, up to a second later. On an idle machine the test formed the cluster, filled it and measured it in 1.3 s, when 19.7 MB of the program were still mapped.

**The fix.** That step no longer waits for the housekeeping. To have the test wait a second would have hidden a real, if short, breach of the bound. The cost is one test of a flag in each turn.

**Tests.** That test is unchanged. `one_fault_maps_only_a_little_of_the_program` no longer waits for the division, but demands it as soon as the node serves.
