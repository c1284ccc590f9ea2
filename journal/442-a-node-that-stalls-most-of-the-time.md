# 442 A node that stalls most of the time

Subject: failures. Kind: bug. State: current.

It is never blamed, but it is found slow.

**Suspicion.** Heartbeats that come 0.3 to 0.5 s apart never make a node silent, and each gap is left out of the age of its stalls. So it might never be blamed.

**Finding.** It is not blamed, but it is found [slow](082-slow-nodes.md). One of nine real nodes was stopped for 330, 360 or 420 ms at a time, and ran for 5 to 100 ms in between, under writes.
Each time it was put on probation and had no lanes left within 4 s, and no request failed.

With two such hosts among nine, only one is emptied, since a small pod spares no more for slowness. The other's stripes stay slow, and `status` flickers between `protected` and `degraded`. No request failed there either.

**Test.** `a_node_that_runs_for_a_moment_every_third_of_a_second_loses_its_lanes`.
