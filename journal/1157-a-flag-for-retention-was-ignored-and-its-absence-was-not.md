# 1157 A flag for retention was ignored, and its absence was not

Subject: backups. Kind: bug. State: current.

Each of the backup's three settings now changes if it is given, and stays as it is stored otherwise.

**Found by.** A tester of the operator's tools (a model), as operator-6.

**How it showed.** A controller was restarted with only `--backup-retention 7d`, since the cluster remembers the URL. The old retention stayed, and history that the new one covers was deleted. The other way round, `--backup` alone set a longer retention back to 24 h.

**Cause.** The three flags made one value, which existed only with a URL, and the parser filled in defaults that nobody had typed.

**Fix.** `BackupConfig` has three optional fields. The defaults apply only to a cluster that has no stored value.

**Cost.** Removing `backup-retention` from a file no longer returns to 24 h. The changelog says so.

**Test.** `each_setting_of_the_backup_changes_if_it_is_given_and_stays_if_it_is_not`.
