# 1188 Two more inputs were restored in part

Subject: backups. Kind: bug. State: current.

`restore --from` loaded a stale `dump.rdb` beside an append-only directory, and an export that lacked a file, and exited with 0.

**Found by.** A tester of the operator's tools (a model), as runbook-8.

**Fix.** A directory is refused if it, or a folder in it, has an append-only file or a further RDB file. Their dates are not compared, since copying changes them. Files with an export's names must cover every slot. An operator who means a part names one file, or renames the files.

**Tests.** `a_directory_with_keys_in_other_files_is_refused_unless_one_file_is_named` and `an_export_that_lacks_a_file_is_refused`.

**A second try.** The first fix looked one folder deep, and for no compressed files there. A tester of the fix (a model) showed that as second-runbook-4. The whole tree is now walked, with one test of names.
