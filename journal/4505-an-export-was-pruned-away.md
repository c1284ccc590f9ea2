# 4505 An export was pruned away

Subject: backups. Kind: bug. State: current.

A reader whose checkpoint fails lists the store again, and takes a later one if there is one.

**Found by** operator8-8. An export that outlasted the log's retention failed, though the backup was sound.

**Cause.** The checkpoints were listed once. By reading, a restore with `--skip-damaged` from a running cluster's backup would have left such slots empty.

**Fix.** The one reader of keys follows up to eight successors, as `verify` does. It takes only a higher rank, and the announced moment is checked again. That costs one listing for each lane that fails.

**Test.** `a_reader_follows_a_checkpoint_that_is_pruned_to_its_successor`.
