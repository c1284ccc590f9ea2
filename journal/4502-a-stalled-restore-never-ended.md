# 4502 A stalled restore never ended

Subject: backups. Kind: bug. State: current.

Only a restore's own reads count as its progress.

**Found by** operator8-4. With `--stall-timeout 10`, the command waited for ever.

**Cause.** The count was of all the process's reads, and each owner reads a bucket's beacon every few seconds.

**Fix.** The driver counts the reads of `StoreTask::Load` alone. It costs nothing.

**Test.** `only_the_reads_of_a_restore_count_as_its_progress`.
