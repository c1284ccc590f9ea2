# 594 A node that voted twice

Subject: map. Kind: bug. State: current.

After a gap in the store's reads, a restarted node counts against.

**How it showed.** At 2+2 on nine nodes, five settled [a change](522-a-forgotten-move-and-a-narrow-code.md), and the store was set back before the second controller had read it. One of the five was restarted empty on the other side, and settled that side's change. **Both sides saved writes.**

**Cause.** A process takes the vote of the last at its address, and cannot know how that one voted.

**What would not do.** To count every restarted node against every change left clusters unrepaired, as in seeds 9200812 and 9201172. To let every vote take 2.5 s would keep keys out that long after any k failures.
To slow only a vote that rests on a restarted node is of no use. That is the second vote, and the first is over and forgotten however long it waits.

**Fix.** A majority takes 240 ms, unless fewer than k nodes are absent. A controller that has missed one has therefore not read the store for 200 ms.
After such a gap it lists each node that joins as *doubted*, until half of the earlier members have shown a map of its own timeline. A doubted node counts against every change until one is settled without it, or fewer than k nodes are absent. The list is in the map, so it binds every controller.

**Cost.** None with k at least m+2. Otherwise:

- A stripe that has lost k holders is out for up to 240 ms longer, and an idle controller reads the store every 100 ms.
- If more than half of the nodes fail around such a gap, it is not enough to restart some. All but k-1 must be restarted or drained.
- A store that takes 100 ms or more to answer is always in such a gap. A rolling restart then leaves its nodes doubted for a moment, and if k others die meanwhile, keys can be refused until those are drained, as `status` says.
- The map has one more kind of standing.
- The simulator's operator does not know of doubted nodes, and may leave the absent ones stopped. So a few seeds now end stuck, such as 10921480. They are not excused.

Two tests of [588](588-a-narrow-fork-that-was-never-merged.md) set the store back 200 ms later, since no vote would have ended by then. One also stops the decider's maps after the first replacement, which used to be a matter of luck.
One of the 20 timings of [519](519-room-was-given-twice.md)'s test now leaves only parities without room, so it plays 22, of which 20 must leave a stand-in so. None of those still failed without the half of that fix which is in the node's report, so it plays three more that do.

A gap can also begin while the swap that admits a node is on its way. If the controller then stopped, the node was never doubted, and both sides saved writes again. So a node that has kept no lanes is admitted only after a read that began once it had called. One that has kept lanes has its map too.

**Tests.** `a_node_that_is_restarted_does_not_vote_on_both_sides`, `a_node_that_is_restarted_before_a_gap_does_not_vote_on_both_sides`.
Of the cost: `known_bug_nodes_that_are_restarted_while_the_store_is_slow_do_not_end_a_narrow_stripes_wait`, `a_drain_ends_the_wait_that_doubted_nodes_cannot`.
