# 666 A far node was never admitted

Subject: failures. Kind: bug. State: current.

The read need only follow its first call.

**How it showed.** At 2+2, with a store that took 700 ms and a delay of 300 ms on the way to the controllers, an empty node never joined.

**Cause.** Such a node is admitted only after [a read that began once it had called](594-a-node-that-voted-twice.md). That was counted from the last gap in its heartbeats. They came in bursts, so there was a new gap before each read had ended.

**Fix.** It is counted from the controller's first word of the node. Each process has an id of its own, so the last one at that address had ended by then, and cast any vote before.

**Test.** `a_far_node_is_admitted_though_the_store_is_slow`.
