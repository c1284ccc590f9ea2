# 1154 A cancelled restore said that empty slots had their keys

Subject: backups. Kind: bug. State: current.

A lane that was given up for `restore --lost` is now named as empty when the restore is cancelled.

**Found by.** A tester of the operator's tools (a model), as operator-3.

**How it showed.** `restore --lost` had given lanes up and could not load them. `restore --cancel` said that their slots "still have their keys", and named none as empty. About 800 of 6,000 keys were gone.

**Cause.** The node reported only half-written lanes as emptied. A lane that was given up has no bytes at all, so it looked intact. The command printed its sentence in every case.

**Fix.** The node reports a lane with no bytes as left empty, and the command prints the sentence only if some slot was kept. The finder suggested recording the given-up lanes in the job. Asking the lane needs no new field in the map, and so also works before the cluster version is raised.

**Test.** `a_cancelled_restore_of_lost_slots_names_them_as_empty`.
