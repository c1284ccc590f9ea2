# 1159 A restore loaded an older moment than it announced

Subject: backups. Kind: bug. State: current.

A reader now loads a lane only if its log reaches the moment that the operator was told.

**Found by.** A tester of backups (a model), as backups-1.

**How it showed.** A host had once booted without the backup's mount, and written checkpoints under the mount point. After a power cut it booted so again, and `restore --lost` loaded those leftovers. About 100 of 5,000 keys had overwritten values, and the command exited with 0.

**Cause.** `announced_us` was in the job, but only so that a second run could name it. Nothing compared a chain with it.

**Fix.** `check_announced` finds the chain's last entry with the very function that the command's survey uses, and refuses a chain that ends earlier. `export` goes through the same check, in case objects vanish between its survey and its reads.

An identity file in the store was the other option. It would not tell an old copy of the store from the store.

**Cost.** For each lane, one more listing and the headers of a few segments.

**Test.** `a_lane_whose_log_ends_before_the_announced_moment_is_not_loaded`.
