# 1185 Confirmations were inherited and variables were ignored

Subject: operating. Kind: bug. State: current.

Three rules of the reference on the sources of settings did not hold.

**Found by.** A tester of the operator's tools (a model), as runbook-5.

|what happened|cause|fix and test|
|---|---|---|
|`silent-nodes-are-stopped` in a file let `accept-loss` give up paused hosts.|The list of confirmations had not grown with the commands.|It has, and `no_confirmation_is_inherited_from_the_environment_or_a_file` fails for each new switch until it has been sorted.|
|`backup verify` ignored `STRIPEWELL_FROM`, and vouched for another backup.|Inner commands had no other sources.|They have, and the output names the store: `verify_reads_the_backup_that_the_environment_or_the_file_names`.|
|A file's `password-file` outranked `STRIPEWELL_PASSWORD`.|They were two settings.|The file's gives way: `a_password_in_the_environment_overrides_a_password_file_in_the_settings`.|

`dry-run` is still inherited. To ignore it from now on would turn somebody's rehearsal into a real run.
