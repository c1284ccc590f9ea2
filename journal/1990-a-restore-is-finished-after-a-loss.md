# 1990 A restore is finished after a loss

Subject: backups. Kind: bug. State: current.

`restore --lost` sets an interrupted restore aside, and that restore's next run loads only the slots that lack its keys.

**Found by** a tester of the mended restores (a model). [1817](1817-what-a-loss-leaves-of-an-interrupted-restore.md) had left it open.

**How it showed.** After the lost slots were back, some slots were as before the first restore. The only way to restore them replaced every slot, with the writes since.

**Cause.** The job of the lost slots took the first job's place in the map. And nothing told which of the restored lanes the backup had copied again.

|how to tell|verdict|
|---|---|
|By the checkpoint's time.|It rests on clocks.|
|By a mark in the backup.|1817 took this new format to be needed. That was wrong.|
|The map records each lane that its owner reports as copied.|A lane that is copied just before the loss is not recorded, and would lose its later writes.|
|The map records how many checkpoints the owner had begun when the lane was loaded.|Chosen, and the only one built. Every checkpoint's name has that count and the owner's incarnation.|

**Fix.** An owner drops its unfinished checkpoints as it overwrites a lane, and begins none until the lane is open. So the count divides them exactly. The command compares it with the checkpoint that it will load. The controller shelves the job, with the uncopied and the still closed lanes as given up, which a rerun already knew how to load. A reshape waits for a shelved job as for any other. No test shows that wait.

**A mistake in the first version.** The command named only lanes that were open in its map. But the controller opened others in the same change, on their dead owners' last reports, and shelved them as restored. A new tester (a model) found up to 169 of 1,000 keys unrestored, in 5 of 6 runs. The command now names every lost lane that it has not shown to be copied: `a_lost_lane_is_copied_only_if_it_was_opened_and_has_a_later_checkpoint`.

That left 1 of 4 runs wrong. The shelved job also took a surviving owner's word that it had written a lane's last step, though a halt may have retracted that step. Every lane that was closed at the loss is now loaded again. Only the finder's script shows this part.

**Cost.** Up to about 15 B in the map for each lane that is restored and not known to be copied. Slots that were left undone are open until the rerun, which replaces what was written to them. The command and `status` name them.

**Left open.** A map of version 2 has no room for the record. A complete job also forgets its lanes in a reshape, since they get other slots.

**Tests.** `a_restore_that_a_loss_has_interrupted_is_finished_without_replacing_later_writes`, `lost_slots_that_the_backup_had_not_copied_again_are_all_that_a_second_run_restores`.
