# 831 Nodes that wait are shown the map

Subject: map. State: current. Replaces: 714.

While no majority can admit them, nodes are sent the map before they join, which ends two known issues and the memory of earlier votes.

**Problem.** A node that had kept no lanes got its first map only by joining. With no quorum it joins only in the change that accepts a loss, and two bugs came of that.

1. An heir was restarted before it had heard of its lane. Only the map could tell it to offer that empty layer, so `accept-loss` gave up a lane that the former owner had whole (seed 7004984 of [712](712-the-simulator-attacks-the-vote.md)).
2. Empty nodes voted on a version that they did not have. If the store then lost it, they could neither show it nor answer about the one before. [714](714-empty-nodes-refused-an-earlier-version.md) kept their earlier votes in memory, which a restart lost.

**Options.** For the first, a heartbeat could list the node's former ids and the last version that they had followed, and the controller could work the layer out. That is a second copy of the node's rule, and does nothing for the second bug.

**The design.** A controller that hears no majority sends its map to each node that could join, and to each that it asks to vote. `accept-loss` waits until every node with a state directory has a map that names the stripe's heirs.
A node that has a later map in its directory takes that up instead, and so brings it back to the store. One whose lanes have followed a map that this one does not continue is sent nothing, as before.

With a majority nothing changes: a newcomer stays free to join any cluster until it has joined one. `EarlierVotes` is deleted, with its unit test.

**Tests.** Both known bugs are ordinary tests now, with the same histories: `a_lane_is_kept_if_its_heir_was_restarted_before_it_knew_and_no_quorum_is_left` and `empty_nodes_that_are_restarted_after_a_vote_on_a_forgotten_version_do_not_stop_the_map`.
