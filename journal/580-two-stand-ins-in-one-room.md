# 580 Room was still given twice

Subject: rebuilding. Kind: bug. State: current.

The controller keeps room for every stand-in that a node may choose.

**How it showed.** One more version of the map shifted the simulator's timing, and the test of [519](519-room-was-given-twice.md) found a node with more lanes than its memory.
The bug was older: of 160 other latencies and delays, 3 passed the bound before that change and 5 after it, by up to 2%. There were two causes here, and a third in [582](582-a-moved-lane-took-no-room.md).

**Cause.** A node decides which of its stand-ins to rebuild, as each learns its length. The controller made the same choice from the node's last report, and promoted those that it found room for.
When they chose differently, both choices were rebuilt.

And a new parity learns the lengths of its data lanes one by one. It counted as knowing its own after the first, so the rest of its room could go to a stand-in.

**Fix.** The controller sets room aside for all of a node's stand-ins that are not yet reported, and promotes none of them unless all fit. A parity awaits its length until every stream has begun.
A node also reckons a lane that awaits its length at the most that a lane may grow to. It used to take the mean, which is too little for half of them. No run showed that.

**Cost.** A node whose caches do not all fit gets no heir that has data, and a stand-in that does fit is promoted only after the node's next report.
On a nearly full node, stand-ins stay caches for as long as an heir awaits its length.

**Tests.** `a_node_and_the_controller_give_no_room_to_two_stand_ins`. Three clauses could each be undone with no simulated test failing, so each has a test of its own:
`room_that_is_enough_for_only_some_of_a_nodes_stand_ins_is_given_to_no_heir`, `a_new_parity_is_still_owed_room_once_one_data_lane_has_claimed_some` and `an_heir_of_unknown_length_is_owed_all_that_a_lane_may_grow_to`.
