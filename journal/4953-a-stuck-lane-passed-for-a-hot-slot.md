# 4953 A stuck lane passed for a hot slot

Subject: overload. Kind: bug. State: current.

**Found by** the run on 240 servers. With even keys, `status` said in 37 of 40 samples that one slot "gets over a third of the requests", and advised caching its keys.

**The cause**, by reading. A node that is behind looks at the first requests of each connection, 128 at a time. Those that wait for one stuck lane gather there, and at that size a lane has one slot. It did not show on one machine.

**The fix.** `status` names the slot only if its node serves 1.3 times as many requests as the median master. A slot that really has a third of a node's requests adds half to the rest. The node still refuses that slot first, which is right for a stuck lane too.

**What it costs.** A hot slot whose requests are so dear that its node serves fewer than the others is not named. The warning of overload still names that node.

**Test.** `a_slot_is_called_hot_only_at_a_node_that_serves_more_than_the_others`.
