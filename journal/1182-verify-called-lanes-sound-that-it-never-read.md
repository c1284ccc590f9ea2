# 1182 Verify called lanes sound that it never read

Subject: backups. Kind: bug. State: current.

`backup verify` took any checkpoint that had vanished for pruned, and counted it as sound and empty.

**Found by.** A tester of the operator's tools (a model), as runbook-2.

**How it showed.** A verification that outlasted the log's retention counted 553 of 3,000 keys. One whose bucket vanished said "Verified 0 B: all is sound".

**Fix.** After a failure, the step lists the checkpoints again. It takes its own for pruned only if each of its slots has a later one, and reads those in its place. After eight such turns it fails, and says that the cluster is faster than the reader.

**Tests.** `a_checkpoint_that_is_pruned_meanwhile_has_its_successor_read_in_its_place` and `a_checkpoint_that_vanishes_with_no_successor_is_an_error`.
