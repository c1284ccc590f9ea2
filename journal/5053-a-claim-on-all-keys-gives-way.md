# 5053 A claim on all keys gives way

Subject: clients. Kind: bug. State: current.

A left flush or script with no key holds up other writes for 0.5 s at most, and is then refused only if it would undo one.

**Found by** order9-6.

**How it showed.** A closed client's slow reads ended with `EVAL "return 1" 0`. A stranger's write at each node waited for 5.1 s.

**Cause.** Such a request could touch any key, so it claimed them all until its whole pipeline had run.

It cannot be that it always runs, undoes nothing, and holds nobody up. One of the three must go.

|option|verdict|
|---|---|
|Let the claim lapse, as if there had been none.|It would undo confirmed writes, as in 0.4.0.|
|Drop the pipeline after 0.5 s.|Most such scripts write nothing that anybody else does.|
|Claim only the node that gets the script.|That node's writes still stop, and the script may be redirected.|
|**Let writes pass, note them, and refuse only a real conflict.**|Chosen.|

**Fix.** After 0.5 s the claim gives way. Each write that passes it leaves its place in line in a table of 65,536 groups of keys. The left script is rolled back if it writes a key of such a group, and a flush is refused if anything has passed. Keys that the pipeline has named stay claimed, and are never refused.

**Cost.** 512 KiB at each node while such a claim lasts. A gateway's flush can be refused at some nodes and run at others. On a busy node the groups fill, and such a script's writes are refused needlessly. Later flushes and long scripts still wait for the whole pipeline.

**Tests.** `a_left_script_with_no_key_soon_lets_other_writes_pass_and_still_runs` and `a_left_flush_or_script_undoes_no_write_that_has_passed_it`.
