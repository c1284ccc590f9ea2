# 595 A merge that undid a vote

Subject: map. Kind: bug. State: current.

A node's map shows nothing of a later vote.

**How it showed.** The owners of a 2+2 stripe won [a vote](522-a-forgotten-move-and-a-narrow-code.md), and the store was set back. The other side heard one owner and the deciding node, which had both missed the map that settled it. The merge undid the change, the decider voted again, and **both sides saved writes**.

**Cause.** [The merge](588-a-narrow-fork-that-was-never-merged.md) took a side for idle if fewer than k of its holders were unheard. But a vote begins no epoch, so one owner that learns of it runs with holders that have not.

**What would not do.** To let only the winner's nodes vote after such a merge stopped the second side. The first side's writes were lost all the same: the merged map descended from their epoch, and so replaced it once the partition healed.

**Fix.** A node's map shows nothing of a later vote. Its side yields only if the other has settled the stripe, or has a majority of its own. The store's side also yields once it has [conceded](641-a-side-that-concedes.md).

Two changes keep the stricter merge from waiting for good. A merge of two sides that have won no vote no longer counts as one. And while a narrow fork cannot be merged, the nodes are asked on which side they saw a holder that has died.

Of 320 random forks that were aimed at the moment of the vote, with nodes that cross or are restarted, 27 lost writes before this and [594](594-a-node-that-voted-twice.md), and six ended unrepaired. Of 960, none loses a write now.

A side that has only halted yields on any map. It can run only in a later epoch, which the next merge sees.

A few random forks in a thousand were still never merged, which is [642](642-a-fork-that-was-merged-only-once.md).

**Tests.** `a_node_that_follows_a_merge_does_not_vote_on_both_sides`, `a_merge_of_two_sides_that_have_won_no_vote_keeps_neither_from_yielding`, `a_narrow_fork_is_merged_though_a_holder_has_died_unheard`.
