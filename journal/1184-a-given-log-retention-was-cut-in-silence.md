# 1184 A given log retention was cut in silence

Subject: backups. Kind: bug. State: current.

`--backup-log-retention` was capped by a stored retention, and `--backup off` forgot both, so history was deleted early.

**Found by.** A tester of the operator's tools (a model), as runbook-4.

**Fix.** A setting that is given wins over one that was left out, in both directions. If both are given and the log's is longer, the controller does not start. The map keeps both while there is no backup.

**Tests.** `each_setting_of_the_backup_changes_if_it_is_given_and_stays_if_it_is_not` and `a_log_retention_beyond_the_retention_beside_it_is_refused`.
