# 585 A second run forgot the check

Subject: backups. Kind: bug. State: current.

It is cancelled as the first would be.

**How it showed.** In the same review as [584](584-a-second-merge-ended-a-cancel.md). If the restore had been run again on the loading side, as a new job, the merge did not cancel it.
The lanes that the refusing side had opened would then count as restored, with nothing loaded into them, and the command would succeed.

**Cause.** The new job did not know that its lanes had needed a check.

**Fix.** A job that only goes on with another's work keeps the version of its check, and is cancelled as that one would be.

**Cost.** It is also cancelled if the other side has passed the check by itself, and has finished and ended the job, since the merge cannot tell that from a refusal.
A job that `--lost` has begun meanwhile is not cancelled, since it has lanes of its own to fill. It no longer counts as a restore of every lane.

**Test.** `a_restore_that_is_run_again_after_its_check_is_cancelled_if_the_other_side_has_refused_it`, `a_restore_of_lost_lanes_answers_for_no_others_if_the_other_side_has_refused_those`.
