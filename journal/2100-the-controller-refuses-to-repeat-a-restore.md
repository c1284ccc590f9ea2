# 2100 The controller refuses to repeat a restore

Subject: backups. State: current.

While the map has the record of a restore of every lane, even on the shelf, the controller refuses a new one that could be its second run.

**How it showed.** An audit by someone who did not write the code (a model) interrupted `restore --until T --replace`, lost some slots, and ran the command again while those were loading. It exited with 0, and all 1,000 later writes were gone, in 4 of 4 runs.

**Cause.** The command looked at the map twice. At the first look it took the [shelved job](1990-a-restore-is-finished-after-a-loss.md) back only if the lost slots were open. At the second, about a second later, it refused only if they were closed. The request named the job that it replaced, but that job keeps its id when its slots open.

|option|verdict|
|---|---|
|Make the second look refuse in both cases.|It leaves the decision with the command, so the command of 0.3.0 would still lose the writes.|
|The request carries a digest of all that the command saw.|It needs a new field, which that command does not send. Every harmless step of the job would fail the command too.|
|Refuse any restore of every lane while any job is shelved.|It would also refuse another backup, or an earlier moment, which repeat nothing.|
|Refuse one that names the same backup, and the same moment or a later one.|Chosen, and the only one built. It needs no new field, so it holds at cluster version 3 and for either command.|

The command calls the same function for a dry run. That alone is exact for a shelved job against a controller of 0.3.0, since a shelf does not fill under a job that keeps its id.

**Others of the kind.** Each request of `restore`, `flush` and their cancels was read against every step that its job can take with no new id. All five finds come from reading.

|what the command saw|what had happened by its request|what followed|now|
|---|---|---|---|
|The trial of another restore.|Nothing, but the finished job was shelved behind that trial.|A repeat.|The same rule refuses.|
|Its own job, in the check for keys.|The job had gone on, and perhaps finished.|A repeat.|The same rule refuses.|
|Its own job, held up.|The job had finished.|The new job had no lanes, and no record of the old one.|It inherits the record.|
|A cancel saw lost slots loading.|Anything.|The shelf was dropped, so a second run replaced every slot.|The shelf stays, with the cancelled lanes as undone.|
|A cancel saw a restore.|A flush had taken its place.|The flush was ended.|The controller refuses.|

The shelf now has one rule: only a restore that replaces every lane drops it, or a flush, or a restore of lost slots to another moment, which says so.

**A wrong guess.** I meant to refuse a cancel that comes just after the last lane has opened. But [1805](1805-a-cancel-did-not-name-all-that-had-been-replaced.md) has that cancel learn what was replaced, and tell the operator.

**Cost.** In the race, the second run exits with 1, and must be run once more. The simulator's operator now ends a finished job before it restores the same backup again, as the command always has.

**Tests.** `backup_scripts/second_runs.rs` in the simulator, which also plants `restore-runs-once`. `a_restore_that_has_passed_its_check_since_a_second_run_looked_is_not_begun_anew`, `the_cancel_of_a_restore_does_not_end_a_flush_that_has_just_begun`.
