# 1221 A restore names what it repairs

Subject: backups. Kind: bug. State: current.

`restore` and `export` print the name of each damaged collection that they repair.

**Who found it.** A tester of the fixes to values (a model), as mended-values-3.

**How it showed.** Both commands exited with 0 and said nothing, though the key could have wrong scores and lack members. Only `backup verify` named it.

**Cause.** The reader of a lane returned the names, and only `verify` kept them.

**The fix.** Each piece of a value says whether it is repaired. `export` prints the name. A node logs it, and reports its first 64 in a new field of protocol version 3, which `restore` prints. To have the command read the backup itself would have doubled a restore's reads, in one process.

A node that dies during the restore takes its report with it, as it does its count of keys. Its log and `backup verify` still have the names.

**Tests.** `a_restore_and_an_export_name_the_key_that_they_repair`, on a backup that 0.2.0 wrote, and `a_packed_set_with_repeats_is_shown_as_repaired`.

**Cost.** None.
