# 1806 A restore was reported before the backup had it

Subject: backups. Kind: bug. State: current.

A power cut 2.5 s after "Restored" brought the undone mistake back in a quarter of the slots, and lost their later writes.

**Found by** a tester of the operator's tools (a model), as disaster-8.

**Cause.** Each restored lane needs a new checkpoint. `flush` waited for a round of the backup for the same reason, and `restore` did not.

**Fix.** It waits before it prints "Restored" and forgets the job, so that an interrupted wait repeats nothing. If the store fails, it warns and exits with 0. To fail there would have a script run the restore again, over later writes.

**Test.** `a_restore_is_in_the_backup_when_its_command_ends`.

**Cost.** The command takes as much longer as a full checkpoint. The keys are served meanwhile.
