# 340 The announced moment repeated a restore

Subject: backups. Kind: bug. State: current.

It differed from the job's by some microseconds.

**How it showed.** data.md says to run an interrupted restore again with the moment that it announced. That restored every slot again, over the writes that clients had made since.

**Cause.** A second run was known by its `--until`, to the microsecond ([229](229-a-restore-that-was-run-again.md)). The announced moment is cut to a millisecond, and is earlier if the backup goes no further. So it named a new restore.

**Fix.** The job records the moment that was announced. A run that names that, or the job's own to the millisecond, is a second run.

**Cost.** One more field in a restore's source.

**Test.** `a_restore_that_is_run_again_with_the_moment_that_it_announced_is_not_repeated`.
