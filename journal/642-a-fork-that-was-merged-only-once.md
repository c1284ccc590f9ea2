# 642 A fork that was merged only once

Subject: map. Kind: bug. State: current.

An unsettled place goes by its lowest layer.

**How it showed.** A node crossed a partition with an early map of the lesser side, which was merged. That side's last map then never was, in about one random fork in 200 of those in which a node crosses.
Its nodes stayed out, and the stripes that only they had stayed refused. `status` said to bring them back, and to leave them running.

**Cause.** [A side yields](588-a-narrow-fork-that-was-never-merged.md) if the other has k of the holders from before the fork. The first merge had put the lesser side's heirs into both histories, so they passed for those holders.

**Fix.** If a change of the stripe has been unsettled ever since the fork, an unsettled place goes by its lowest layer. No other has been whole there, so the place has counted against every epoch.
A settled place does not, since a later map might call its heir whole with no vote.

**What is left.** Of 7,200 random forks, one was still never merged. Every key was served, and `status` said to restart the two nodes that stayed out. In two more, a holder that the merge gave back never took in the layer of the other side's heir. Both faults are older than this fix, and neither was traced.

**Tests.** `a_narrow_fork_that_was_merged_early_is_merged_again`. Of what is left: `known_bug_the_nodes_of_a_narrow_fork_that_was_merged_early_may_stay_out`, `known_bug_a_holder_that_a_narrow_merge_gives_back_may_never_catch_up`.
