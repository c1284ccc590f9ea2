# 1165 An append-only directory was loaded in part

Subject: backups. Kind: bug. State: current.

`restore --from` now refuses an input of which the RDB files that it would read are only a part.

**Found by.** A tester of backups (a model), as backups-5.

**How it showed.** `restore --from appendonlydir` loaded the base file, left out every write since the last rewrite, and exited with 0.

**Cause.** The command took each `*.rdb` of a directory, and ignored the rest, and also any error in listing it.

**Fix.** A base file with a non-empty `*.incr.aof` beside it is refused, with the way to get a whole file. A look for the same mistake found three more: `DUMP.RDB` and `dump.rdb.gz` were passed over in silence, as was a directory that could not be read. The first is now loaded, and the others are refused by name.

**Tests.** `the_base_of_an_append_only_file_is_refused_if_writes_have_followed_it` and `no_rdb_file_of_a_directory_is_passed_over`.
