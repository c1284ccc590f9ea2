# 360 A restore that was run again across a fork

Subject: backups. Kind: bug. State: current.

The merge spares the lanes that the other side has opened.

**How it showed.** In a script, one side of a forked map opened lanes of a restore, and on the other the restore was run again. The merged map had those lanes loaded again, over whatever clients had written.
And if each side had begun a job, the merge opened the lanes of one of them, half written or not.

**Cause.** A second run is a job with a new id. Two jobs were merged only if their ids were equal, and otherwise one was taken as it stood.

**Fix.** A job records the version at which each lane that it takes over was closed. If the other side has that version and the lane is open there, the merged job treats it as a cancelled one ([341](341-a-restore-of-lost-slots-overwrote-cancelled-ones.md)):
its owner opens it as it is, unless it is half written. So it treats the lanes that only the other side's job has closed, and those that the other side has restored from the same source in a job of its own.

**Cost.** One more field in the map's job.

**Afterwards.** That opened, empty, the lanes that `restore --lost` had given up on the other side. They are now loaded if both jobs have one source, and otherwise wait for the operator:
`a_lost_lane_that_one_side_of_a_fork_is_restoring_is_not_opened_empty_by_the_others_job`.

**Left.** A new `--replace` still overwrites what the other side has written, as it was asked to. So does a second run, if the store has lost the start of the first and the first has ended on the other side: no map knows of it.

**Tests.** `a_restore_that_is_run_again_on_one_side_of_a_fork_loads_no_lane_that_the_other_has_opened`, `a_restore_that_each_side_of_a_fork_has_begun_loads_no_lane_twice`,
`a_lane_that_one_side_of_a_fork_may_have_half_written_is_not_opened_by_the_others_job`.
