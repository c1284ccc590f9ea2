# 1992 A cancel stops a command that is preparing

Subject: backups. Kind: bug. State: current.

The map records the version of each cancel, and the controller refuses a restore whose command began before it.

**Found by** a tester of the mended restores (a model). [1817](1817-what-a-loss-leaves-of-an-interrupted-restore.md) had mended one case.

**How it showed.** `restore --cancel` exited with 0, and a command that was staging RDB files then replaced every key. So did one that made its trial beside a finished restore's record.

**Cause.** Such a command had nothing in the map that a cancel could end.

**Below cluster version 3** there is no such field. The command holds its place with an empty job from its start, and a cancel gives a finished job a new id. Either change fails the command's request. We rejected an empty job that the cancel would leave behind, since any job holds up a reshape of 0.2.0. `restore --lost` can hold no place, since it may have no quorum.

**Cost.** A cancel changes the map, and so needs a quorum, even if no restore is under way.

**Tests.** `a_cancel_stops_a_command_that_is_staging_files`, `a_cancel_stops_a_commands_trial_beside_the_record_of_a_finished_restore`.
