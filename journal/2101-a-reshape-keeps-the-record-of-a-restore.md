# 2101 A reshape keeps the record of a restore

Subject: backups. State: current.

A reshape waits for one round of the backup after a restore that no command has seen end, and its new lanes then count as restored.

**Problem.** [1990](1990-a-restore-is-finished-after-a-loss.md) left it open. The record names lanes, so a reshape had it forget them. After a loss, `restore --lost` then ended the record, and a second run replaced every slot.

A record is needed for each lane only while the backup has yet to copy some. After that it says the same of every slot, whichever lane has it.

|how to know that all are copied|verdict|
|---|---|
|Wait until `awaited_copies` empties by itself.|The first plan. But it is trimmed only while lanes load, and only on the word of the node that loaded the lane. One death would stop the reshape for good.|
|Believe any owner that reports the lane as backed up.|A controller may hold a report from before the lane was overwritten.|
|Keep the record by slots, and do not wait.|A new lane's checkpoints cannot be ranked against those of the lanes that had its slots. It would also need a new format.|
|Begin a round of the backup, and wait for that.|Chosen, and the only one built. A round covers every write before it, whoever owns the lane. It needs no new field, so it holds at cluster version 3.|

The round begins when the reshape does, or when the restore finishes, whichever is later. The lanes are renamed where a version of the map is finished, so that does not depend on how slots switch.

**Cost.** A reshape beside such a record waits for as long as the backup's store is down. `status` gives the reason, and turning the backup off ends the wait. A controller of 0.3.0 still forgets the lanes.

**Tests.** `a_reshape_waits_for_the_backup_of_a_restore_and_keeps_its_record_for_a_loss`, and on real processes `a_restore_is_not_repeated_after_a_reshape_and_a_loss`.
