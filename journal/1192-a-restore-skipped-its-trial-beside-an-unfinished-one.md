# 1192 A restore skipped its trial beside an unfinished one

Subject: backups. Kind: bug. State: current.

After a failed `restore --lost`, `--replace` made no trial, and destroyed the keys that had survived.

**Found by.** A tester of these fixes (a model), as second-runbook-2.

**Cause.** A trial that fails opens every lane, which it may not do to one that is half written. So it was left out whenever any lane was being loaded.

**Fix.** It is left out only if every slot is being replaced already. Otherwise the command refuses, and asks for `--cancel` first.

**Test.** `the_trial_is_not_skipped_beside_an_unfinished_restore_of_lost_slots`.
