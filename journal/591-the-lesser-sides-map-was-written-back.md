# 591 The lesser side's map was written back

Subject: map. Kind: bug. State: current.

One that has won a vote stays.

**How it showed.** In `uneven-reject` at 2+2 on nine hosts of two nodes, seed 1820008, a controller was restarted on the lesser side of the partition. Afterwards every process ran, and half of the keys stayed refused.

**Cause.** It could not merge the two maps, and heard only the lesser side's nodes. Their map called the others dead, so they were most of its living members, and it was written over the map that had run.
The next merge then listed nodes that had been dropped, which is [589](589-a-node-that-a-merge-lists-again.md).

**Fix.** A map that has won [a vote](522-a-forgotten-move-and-a-narrow-code.md) since the fork is not displaced by one that has won none.

**Test.** `the_lesser_sides_map_does_not_displace_one_that_has_won_a_vote`.
