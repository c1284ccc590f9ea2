# 620 A second run overwrote lanes that were closed again

Subject: backups. Kind: bug. State: current.

They are spared as open ones are.

**How it showed.** In scripts written to break [610](610-a-cancelled-restore-was-revived.md), with `--replace` in place of a checked restore. One side of a fork ran the restore again.
The other had finished it and was checking for a new one, or had spared its lanes in an earlier merge. The second run would load over what clients had written there.

**Cause.** A lane that the other side had closed was taken never to have been open.

**Fix.** A lane that a later job is checking, or that is marked as cancelled, is spared as an open one is ([360](360-a-restore-across-a-fork.md)).

**Afterwards.** A lane that the other side had closed again with a new `--replace` was still loaded. [635](635-one-rule-for-merging-restores.md) has one rule for all these cases.

**Tests.** `a_second_run_loads_no_lane_that_the_other_side_has_opened_and_is_now_checking`, `a_second_run_loads_no_lane_that_the_other_side_has_spared`.
