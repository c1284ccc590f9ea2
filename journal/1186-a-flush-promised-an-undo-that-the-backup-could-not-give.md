# 1186 A flush promised an undo that the backup could not give

Subject: backups. Kind: bug. State: current.

`flush` said that `restore --until` could undo it, though the backup's store had been down while the keys were written.

**Found by.** A tester of the operator's tools (a model), as runbook-6.

**Cause.** The sentence depended only on there being a backup.

**Fix.** If the backup is failing, incomplete or far behind, the command says so before it flushes, also without `--yes`, and promises nothing.

**Test.** `a_flush_is_not_called_undoable_if_the_backup_was_behind`.
