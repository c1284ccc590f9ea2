# 622 A second merge opened half-written lanes

Subject: backups. Kind: bug. State: current.

A job that takes lanes over begins at the merge.

**How it showed.** In a script written to break [611](611-a-cancel-opened-a-lost-lane-empty.md). The lost side's `--lost` had prevailed over a cancel, and taken over its lanes.
A node then showed a later map of that side. The second merge opened those lanes without a look at whether they were half written.

**Cause.** As in [584](584-a-second-merge-ended-a-cancel.md): the job kept its id and its date, and a lane that one copy of a job lacks is taken to have been restored.

**Fix.** A job that takes lanes over in a merge begins at that merge, with a new id.

**Cost.** Its command says that the restore was replaced. The nodes go on, and begin again the lanes that they were loading.

**Test.** `a_later_map_of_a_restore_of_lost_lanes_opens_none_that_a_merge_has_added_to_it`.
