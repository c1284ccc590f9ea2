# 610 A cancelled restore was revived

Subject: backups. Kind: bug. State: current.

A later run is cancelled too, after a second fork.

**How it showed.** In scripts written to break [566](566-a-restore-waits-for-a-lost-stripe.md), [584](584-a-second-merge-ended-a-cancel.md) and [585](585-a-second-run-forgot-the-check.md).
One side of a fork had refused a restore, the other was loading it, and the merge cancelled it. The store was then set back to the loading side, where the restore was run again.
The next merge took the second run, which would load over what clients had written on the refusing side. If the cancel had finished, the run would succeed with nothing loaded.

The same overwrite followed if `--lost` had taken the job over, and the refusing side had closed its lanes for another check, or the store was set back after the merge.

**Cause.** A side that had the version of the check was taken to have passed it, but a merge that cancels the job has that version too.
And a job that was kept for its lost lanes spared only those others that the refusing side had open.

**Fix.** A run that the other side has not seen is cancelled, unless that side goes on with some run of the same restore. A job that is kept for its lost lanes marks every other one as cancelled,
and a merge with an earlier copy of itself does not undo that.

**Cost.** A second run is also cancelled if the other side has finished and ended the first, since the merge cannot tell that from a cancel. Its command then says that the restore was ended.

**Tests.** `a_second_run_does_not_revive_a_restore_that_a_merge_has_cancelled`, `a_restore_of_lost_lanes_loads_no_others_that_the_refusing_side_is_checking_again` and
`a_restore_of_lost_lanes_does_not_regain_the_others_when_the_store_is_set_back_again` fail without the fix. `a_checked_restore_that_each_side_of_a_fork_has_run_again_goes_on` shows what is not cancelled.
