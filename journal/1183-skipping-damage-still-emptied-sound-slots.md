# 1183 Skipping damage still emptied sound slots

Subject: backups. Kind: bug. State: current.

With `--skip-damaged`, a page object that one node could not see counted as damage.

**Found by.** A tester of the operator's tools (a model), as runbook-3.

**How it showed.** One second of `NoSuchBucket` cost up to 1,360 of 3,000 keys. One host with a partial copy of the backup cost 751.

**Cause.** The rule that a node skips only what the command has missed too covered manifests and the ends of logs, since the command read nothing else.

**Fix.** The command lists the parts as well, so the rule now covers every missing object. A missing bucket is a failure of the store. A restore that fails names the slots that it has left empty.

An object that is there and fails its checksum is still skipped on one node's word. To know those beforehand, the command would have to read the whole backup.

**Test.** `missing_pages_are_skipped_only_if_the_command_has_missed_them_too`.
