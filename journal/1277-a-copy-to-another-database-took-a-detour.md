# 1277 A copy to another database took a detour

Subject: backups. Kind: bug. State: current.

An import skipped `COPY … DB 1` in silence, so the worker now stops at it.

**Found by.** A tester of the live move's fixes (a model), as mended-move-8.

**How it showed.** `cut-over` exited with 0, and left the key in database 1 behind. Release 0.2.0 stopped at the command.

**Cause.** [1267](1267-keys-are-copied-in-place-of-a-command.md) guessed that copying a command's keys always gives its whole effect. This command writes a key of that name in another database.

**Fix.** The stream's reader refuses it, as it does `SELECT`. The only other such commands, `MOVE` and `SWAPDB`, are absent from Stripewell, and so stop an import already.

**Test.** `a_copy_to_another_database_stops_the_import`.

**Cost.** None.
