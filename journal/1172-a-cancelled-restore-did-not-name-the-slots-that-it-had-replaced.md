# 1172 A cancelled restore did not name the slots that it had replaced

Subject: backups. Kind: bug. State: current.

`restore --cancel` now names the slots that had been restored already.

**Found by.** A tester of the operator's tools (a model), as tools-5.

**How it showed.** An operator cancelled a mistaken `restore --replace`, and read only that the remaining slots still had their keys. Others had gone back to the earlier moment.

**Cause.** The command described only the slots that were still closed.

**Fix.** It reads the job's restored lanes from the map before it ends the job.

The same tester noted that `--until` with Unix milliseconds restored the latest moment, since as seconds that is far ahead. Such a number is now refused.

**Tests.** `a_cancelled_restore_names_the_slots_that_it_had_replaced` and `a_moment_in_milliseconds_is_not_taken_for_the_latest`.
