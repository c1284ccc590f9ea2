# 1817 What a loss leaves of an interrupted restore

Subject: backups. Kind: bug. State: replaced in part by 1990.

`restore --lost` now says what it makes of an interrupted restore or flush, but cannot finish one.

**Found by** a tester of the mended restores (a model), as third-operator-4, -6, -7, -8 and -10.

|find|what was done|
|---|---|
|Beside a restore from another source, the only way on dropped the later writes.|`--cluster` with the cluster's own id keeps them, and the refusal says so.|
|Slots that were restored, and not yet copied, came back with the mistake, unnamed.|The command names the interrupted restore and its moment, and says that this can be. It cannot name the slots.|
|A loss during `import --cancel` brought the discarded copy back.|`--lost` is refused beside a flush, unless it has `--until`. `import --cancel` waits for the backup.|
|`--cancel` said that nothing was under way while a command made its own trial.|The command puts an empty job in the map, which its request must replace, and which a cancel ends. It does not if the record of a finished restore is there, and a cancel then says only that it is too late for that one.|
|A lane that had moved was counted twice in "Restored".|Keys are counted by lane.|

**What is open.** We designed a way to finish the first restore: keep its job aside, with its closed slots as given up, so that a rerun loads only those. But nothing records which of its opened slots the backup had copied again. A checkpoint has the same rank and owner either way, and only clocks could tell. In a new cluster such slots would come back empty and count as restored. That needs a mark in the backup's format, so it is a known issue.

**Tests.** `a_cancel_stops_a_restore_that_its_command_is_trying`, `lost_slots_can_keep_their_later_writes_beside_a_restore_from_another_source`, `the_backup_has_no_key_of_a_cancelled_import_once_the_command_has_ended`. The refusal beside a flush and the double count have only the finder's cases.
