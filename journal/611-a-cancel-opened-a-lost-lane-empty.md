# 611 A cancel opened a lost lane empty

Subject: backups. Kind: bug. State: current.

The job that fills it prevails.

**How it showed.** In the same review as [610](610-a-cancelled-restore-was-revived.md). One side of a fork was cancelling a restore, and on the other `restore --lost` had given a lane up, to fill it from the backup.
If the store had the first side, the merge opened that lane empty.

**Cause.** The store's job prevailed, and left the lane to wait for the operator ([360](360-a-restore-across-a-fork.md)). But under a job with no source, no lane waits.

**Fix.** The job with the lost lanes prevails over a cancel. It fills only those, and its other lanes are cancelled.

**Test.** `a_lost_lane_that_one_side_of_a_fork_is_restoring_is_not_opened_empty_by_the_others_cancel`.
