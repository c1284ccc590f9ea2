# 636 A restore went on with a partly cancelled one

Subject: backups. Kind: bug. State: current.

Only `--lost` does so now.

**How it showed.** In the review that led to [635](635-one-rule-for-merging-restores.md). A restore had been cancelled, by the operator or by a merge, and `--lost` was still filling some lanes.
A plain `restore` took that job for its own. It counted every closed slot as one that it was restoring, and succeeded, though the cancelled ones were opened as they were.

**Cause.** `status` did not tell the command that some of the job's lanes were cancelled.

**Fix.** It does, and only `--lost` goes on with such a job.

**Cost.** One more field in the status of a restore.

**Test.** `a_restore_of_every_slot_does_not_go_on_with_one_that_is_partly_cancelled`.
