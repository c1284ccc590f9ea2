# 2050 A node was filled before it gave its program back

Subject: memory. Kind: bug. State: current.

A node now gives back the pages that only its start needed in the turn in which it gets its first map.

**Who found it.** The suite. `hundreds_of_lanes_in_a_state_directory_stay_within_the_bound` failed in 6 of 7 runs on an idle machine, with 55.7 MB against a bound of 50.5, and passed on a busy one.

**The cause.** The node [divided and unmapped its program](1412-a-fault-maps-a-whole-folio.md) at its first housekeeping after the map, up to a second later. On an idle machine the test formed the cluster, filled it and measured it in 1.3 s, when 19.7 MB of the program were still mapped.

**The fix.** That step no longer waits for the housekeeping. To have the test wait a second would have hidden a real, if short, breach of the bound. The cost is one test of a flag in each turn.

**Tests.** That test is unchanged. `one_fault_maps_only_a_little_of_the_program` no longer waits for the division, but demands it as soon as the node serves.

**What it uncovered.** Three tests of real memory subtract what each node took while it was empty. On a quick machine, that reading had included 16.6 MB of the program, of which 8 were left at the end. So those tests had a hidden credit of about 0.4x at 164 MB of data. With this fix the credit became a charge of 2.5 MB a node, and `keys_that_expire_in_a_slow_rebuild_leave_real_memory` failed once, at 1.73x.
Both readings now leave the program's pages out, with the same limit. The tests wait for the memory to fall under 1.7x once. Fifteen seconds after the removals, two runs of the former build took 1.68x and 1.70x, and two of this one 1.65x and 1.67x. So nodes that small have no margin in a rebuild.
