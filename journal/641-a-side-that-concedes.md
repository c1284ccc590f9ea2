# 641 A side that concedes

Subject: map. Kind: bug. State: current.

The store's side gives up its votes before it yields.

**How it showed.** At 2+2 the store lost one side's change, and then the map in which the other side had won its vote. A controller heard both owners just before that map reached them, and [merged](595-a-merge-that-undid-a-vote.md) as if they had never run. **Both sides saved writes.**

**Cause.** The store's map was taken for the last of its timeline, if its holders were heard.

**What would not do.** To drop that rule left two equal halves unmerged for good, though the partition had healed.

**Fix.** The store's side first *concedes*: a new version lists every voter as just joined, so no map after it can win a vote while k nodes follow another. The side yields once each of its holders, heirs too, has reported that map. Those can have had no other that the store has lost. [667](667-a-dead-holder-cannot-concede.md) and [668](668-a-replaced-owner-had-not-conceded.md) have since changed who must report.

**Cost.** Only with k under m+2. Such a merge takes one more version and a heartbeat. Its changes are settled only once fewer than k nodes are absent, so any more must be restarted or drained.

**Test.** `a_merge_undoes_no_vote_that_the_stores_own_map_lacks`.
