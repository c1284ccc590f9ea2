# 1808 The command tries a restore that the nodes cannot

Subject: backups. Kind: bug. State: current.

`restore --replace` made no trial at cluster version 2, or when it started over, so it could give keys up for a backup that was damaged or too large.

**Found by** the author of [the trial](1180-a-restore-is-tried-before-it-replaces-any-key.md) (a model), who had left both cases out.

|option|verdict|
|---|---|
|Refuse, and ask for `--skip-trial` or a raised version.|An operator in a hurry would skip it, and to raise the version gives the downgrade up.|
|The command builds each lane.|Chosen. 1180 rejected it since one machine reads everything, which is bearable in these rare cases.|

The command uses the nodes' loader, and works their limits out from the map. It also replaces the refusal of [1192](1192-a-restore-skipped-its-trial-beside-an-unfinished-one.md). It cannot see that a node lacks the store's mount, or room in its tmpfs. Such a restore stops, and finishes once that is mended.

**Tests.** `the_command_tries_a_backup_itself_for_nodes_of_0_2_0`, `a_restore_that_starts_over_is_tried_too`.
