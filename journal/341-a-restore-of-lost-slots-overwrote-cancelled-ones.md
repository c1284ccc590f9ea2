# 341 `restore --lost` overwrote the slots of a cancelled restore

Subject: backups. Kind: bug. State: current.

The job now knows which closed lanes only wait to be opened.

**How it showed.** A restore had closed every slot and loaded none when a stripe was lost. It was cancelled, and `restore --lost` was run. The stripe's surviving lanes got the backup's keys in place of their own, with no `--replace`.

**Cause.** Lanes of a halted stripe cannot be opened, so the cancelled job still had them. A new job took over all closed lanes as lanes to load.

**Fix.** The job records which lanes it has from a cancelled one. Those are opened as they are, and loaded only if they are half written.

**Cost.** One more field in the map's job.

**Test.** `a_restore_of_lost_slots_overwrites_none_that_a_cancelled_one_has_left_closed`.
