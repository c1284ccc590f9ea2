# 1995 Staged keys outlasted their job

Subject: backups. Kind: bug. State: current.

`restore` removes the staged keys of any job that has left the map while it ran.

**Found by** a tester (a model), as a lead.

**How it showed.** An `import-*` folder stayed in the store after `restore --lost`.

**Cause.** Only a job's own end and its cancel removed them, and not the restore that took its place. A job that is only [set aside](1990-a-restore-is-finished-after-a-loss.md) keeps them for its next run. A `flush` that displaces a finished job still leaves them, which costs only room.

**Test.** `staged_keys_are_removed_once_a_restore_of_lost_slots_has_ended_their_job`.
