# 561 Two copies of a lane were taken for one

Subject: testing. Kind: bug. State: current.

The simulator's oracle follows each origin.

**How it showed.** Seed 7033588 failed with `needless rebuild: node5 has dropped lane 0.1`.

**Cause.** The node was right, and the simulator's oracle was not. The node was the target of a move, with a copy of one origin. The next map made it the heir, with another, and it was stopped before it saw that map.
Its next process saw a later map but never joined, and so had yet to begin the heir's empty pages. The simulator then damaged the copy, and a third process started without it.

The oracle listed a node's lanes without their origins. It saw a lane go that the heir had to keep, and found no damage to the heir's pages. But no process had ever had those.
With the check corrected the seed passes: the third process joins, and the place becomes whole on that machine.

The same confusion excused too much: a node could drop the heir's pages unnoticed while it kept the useless copy.

**Fix.** The oracle follows each origin. Pages whose files the simulator has damaged do not count as dropped by the node. Any others do if the place needs them, or, as before, if they were the node's last of a lane that it must keep.

**Tests.** `damage_to_the_copy_of_a_cancelled_move_is_not_taken_for_a_dropped_heir` also shows that the heir's pages are begun afterwards. It failed with the old oracle, as did `another_copy_of_a_lane_does_not_hide_that_the_needed_one_was_dropped`.
`a_node_that_drops_its_only_copy_of_a_lane_that_it_must_keep_is_caught` passes with both.

**Both oracles side by side.** They judged the same runs: every planted bug, and 600 seeds each with nodes that drop a lane at their start, in four ways. Both objected in 303 runs, the new one alone in 17, and the old one alone in none.
