# 588 A narrow fork that was never merged

Subject: map. Kind: bug. State: current.

A side that has won no vote yields.

**How it showed.** The recorded check split a 2+2 cluster unevenly, let the lesser side act, and set the store back. Once the firewall was gone every node ran, but thousands of slots stayed refused, in nine runs of nine.
`status` said to restart the lesser side's nodes, which then could not join.

**Cause.** Each side had replaced the other's half of some stripes. The merge took both to have saved writes, and they agreed on no place. That one conflict kept the whole map from being merged.

**Fix.** Since [522](522-a-forgotten-move-and-a-narrow-code.md), a side that lacks k of a stripe's holders cannot run it without a vote. The map records its last vote, so a side that has won none since the fork has saved nothing there, and yields.

At first that trusted a map which its side had since passed. One node had the change but not the map that settled it, and met the other side, so the merge undid a change that had run. Now the other side must have settled the stripe, or have [other evidence](595-a-merge-that-undid-a-vote.md).

Two more such cases let both sides save. An earlier merge passed for a vote, and a silent parity showed that nothing was saved, though a later map had replaced it. Both now need more evidence.

A merge also went by the first caller's word, as if both sides had saved, and a living node then gave up whole lanes. It now waits for the holders, for 2 s at most.

**What is left.** After those 2 s it goes ahead as before, and rebuilds the places on which the sides differ, in some timings needlessly.

Of 320 random forks, 306 ended well, with no write lost. In 12 a node stayed out, which was [589](589-a-node-that-a-merge-lists-again.md) in the one that was traced. In two, `status` was wrong, as in [596](596-keys-called-refused-on-the-lesser-side.md). Before 522, 20 of 70 failed, two with lost writes.

**Tests.** `a_merge_does_not_undo_a_change_that_may_have_been_settled`, `a_merge_undoes_no_settled_change_of_one_parity_of_a_narrow_stripe`, `a_merge_passes_for_no_vote_in_the_next_merge_of_a_narrow_fork`,
`a_narrow_merge_waits_for_the_holders_that_are_about_to_call`, `every_narrow_stripe_is_merged_once_an_uneven_partition_heals`, and `uneven-reject` in the recorded check.
