# 4313 A finished restore barred successors

Subject: map. Kind: bug. State: current.

Only a restore or a flush that has closed lanes keeps the nodes from admitting a restarted one.

**Found by** core9-4. The command of a flush was interrupted, and the job ended by itself. From then on, a host that restarted with no controller never got its lanes back.

**Cause.** A finished job stays in the map until its command ends it, and any job barred a succession. The reason for the bar is that a new holder of a *closed* lane must be noted.

**Test.** `a_flush_that_has_ended_without_its_command_keeps_no_host_from_its_lanes`.
