# 4506 RDB files with other endings

Subject: backups. Kind: bug. State: current.

A restore from a directory refuses if it would leave out a file that begins as an RDB file does.

**Found by** operator9-2. Of `dump.rdb`, `dump.rdb.1` and `dump.rdb.2`, one was loaded, and the command exited with 0.

**Cause.** The check for files that would be left out went by endings.

**Fix.** It reads each other file's first nine bytes too. To load such a file unasked could bring back an older copy. A directory with a `dump.rdb.bak` is now refused, with the remedy.

**Test.** `an_rdb_file_with_another_ending_is_not_passed_over`.
