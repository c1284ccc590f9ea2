# 1804 A loss beside an unfinished restore was tied to its moment

Subject: backups. Kind: bug. State: current.

After a power cut beside an unfinished `restore --until`, the only way on discarded the writes that the backup had since.

**Found by** a tester of the operator's tools (a model), as disaster-3.

**How it showed.** One lane held the restore up, and the others served. After the cut, `restore --lost` insisted on the old moment, and 460 backed-up writes went. If the cut came in the trial, the command announced every slot, restored only the lost ones, and exited with 0.

**Cause.** The guard against a moving "10m ago" took any later moment for a mistake. And the command counted a trial's closed slots as work left to do, while the controller dropped the trial.

**Fix.** `--lost` with no `--until` goes ahead if it has slots that the job had opened. The job's closed slots have had no write, so the latest moment leaves them as before the restore, and the command names them. A moment for each lane would finish both, but needs a new format of the job. A trial has changed nothing, so `--lost` now ignores it, and says so.

**Test.** `lost_slots_keep_their_later_writes_beside_an_unfinished_restore_to_a_moment`, and `a_trial_that_a_loss_has_cut_short_binds_no_later_restore`.
