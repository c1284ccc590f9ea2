# 1191 A backup that just passed its trial did not fit

Subject: backups. Kind: bug. State: current.

A backup that was up to 4% too large passed [the trial](1180-a-restore-is-tried-before-it-replaces-any-key.md), and the restore then failed with the old keys replaced.

**Found by.** A tester of these fixes (a model), as second-runbook-1.

**Cause.** The trial added up lengths, and the restore was then held to the same limits in reservations, which have headroom and whole pages.

**Fix.** A better estimate would only narrow the window, and a margin would refuse a full cluster its own backup. So the limits are applied once, by the trial. The restore that follows is held only to each node's whole room, of which the trial leaves free a thirty-second, and four pages for each lane.

**Test.** `a_backup_that_only_just_passes_its_trial_is_restored`.
