# 1164 backup verify counted retired lanes

Subject: backups. Kind: bug. State: current.

`backup verify` now counts only the keys that a restore to the latest moment would take from each checkpoint.

**Found by.** A tester of backups (a model), as backups-4.

**How it showed.** After `set code`, a backup of 10,000 keys was said to hold 20,000, and to need twice the memory.

**Cause.** A checkpoint counted as the latest unless the next one had exactly the same slots. After a reshape, no later one has.

**Fix.** `verify` asks `Catalog::choose`, as a restore does, and counts a key only if its slot is taken from that checkpoint. The survey of a restore had the like mistake in the midst of a reshape, where it added a lane's keys once for each run of its slots.

**Test.** `a_verified_backup_counts_each_key_once_after_a_change_of_the_code`.
