# 1805 A cancel did not name all that had been replaced

Subject: backups. Kind: bug. State: current.

`restore --cancel` said that slots still had their keys which the restore had just overwritten, or that nothing was changed when all were.

**Found by** a tester of the operator's tools (a model), as disaster-6.

**Cause.** A lane that is written and not yet opened is as intact as one that was never touched, and its owner forgot which it was when the job changed.

**Fix.** The owner remembers that it wrote the last step, and reports the lane as replaced. To empty such a lane like a half-written one would have been simpler, and would destroy good keys. A cancel after the end says that it is too late.

The tester also saw "Restored 454 keys" for 1,500, after restarts. Nodes now count their lanes too, and the command says so if those are not all.

**What is left.** An heir cannot know, and a cluster at version 2 cannot be told. That is a known issue.

**Tests.** `a_cancelled_restore_tells_the_lanes_that_it_has_replaced_from_those_that_it_has_kept`, `a_cancel_that_comes_too_late_says_so_and_a_partial_count_is_called_that`.
