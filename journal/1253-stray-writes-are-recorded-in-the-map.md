# 1253 Stray writes are recorded in the map

Subject: backups. Kind: bug. State: current.

Writes that had passed the fence were forgotten in a restart or overwritten between two patrols, so the map now records them, and the sender looks before each batch.

**Found by.** A tester of the live move (a model), as moving-5.

**How it showed.** A source whose configuration is made anew took 50 stray keys after a restart. After a second restart the report was gone, and the nodes deleted all 50. In another case, five keys that were written on both sides within half a second were overwritten.

**Cause.** [1000](1000-a-fence-that-outlasts-a-restart.md) guessed that a record on the server lasts as long as the writes do. But a server that forgets its fence forgets that record too. And the sender went on for up to 500 ms between patrols.

**Fix.** A worker reports a breach, and the controller keeps it in the job until the operator gives the writes up. The record on the server stays, for a node that dies before its report. A master that is found open with no count of its writes is taken to have some, unless it is empty. The sender patrols before every batch.

Sending each batch under `WATCH` would also close the one round trip between the patrol and the batch. But it would put our writes into transactions, which a fenced server [drops at a restart](1251-a-saved-fence-and-the-append-only-file.md). Only somebody who opens a running server by hand can hit that round trip, since a restart breaks the connection. The write is then still reported.

**Tests.** `stray_writes_are_remembered_though_the_source_forgets_them_and_its_worker_dies`, `a_stray_write_to_a_key_that_keeps_changing_is_not_overwritten`.

**Cost.** Two more round trips for each batch on the way back. A master that restarts open with keys needs `--overwrite-source`, even if nobody wrote to it.
