# 1156 A scrub vouched for pages that it had skipped

Subject: operating. Kind: bug. State: current.

`scrub` now begins again if any node took its lanes back during the round.

**Found by.** A tester of the operator's tools (a model), as operator-5.

**How it showed.** Five parity lanes of a node each had a flipped bit. The node was paused for 0.7 s during a scrub, which then said "every page is sound". A second scrub found the damage.

**Cause.** A node drops a pending lane that is not in its table, and then calls the round finished. A lane that is replaced during a pause is dormant, and comes back with its old pages.

**Fix.** The command compares the maps from before and after the round. A holder whose incarnation is newer than the first map, and is not its origin, has returned with old pages. The command then starts another round, and fails after three.

Keeping dormant lanes pending in the node, as the finder suggested, does not cover a restarted process, which may get the round's number before it has found its lanes. The map knows of both.

**Test.** `a_scrub_begins_again_if_a_node_takes_its_lanes_back_meanwhile`.
