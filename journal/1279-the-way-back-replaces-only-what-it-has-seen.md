# 1279 The way back replaces only what it has seen

Subject: operating. Kind: bug. State: current.

A key of the source is replaced only if it is as it was before the node looked for stray writes.

**Who found it.** The author of the check before each batch (a model), who left it as a known issue.

**How it showed.** A test held a batch in a relay, opened the source by hand, and wrote to one of the batch's keys. The batch then overwrote that write, of which there was no other copy.

**Cause.** The look and the write were two requests.

## The fix

A node first has the master *stamp* each key, with a hash of its `DUMP` and its expiry. It then looks for stray writes. Last, a script for each key writes only if the stamp is the same. A stray write before the look is found by the look, and a later one by the script. A key that has merely expired is stamped again, in [another way](1284-a-stamp-that-expiry-does-not-change.md).

|option|verdict|
|---|---|
|`WATCH` the batch's keys, and write in one transaction.|No. A cluster refuses keys of several slots, and a fenced server can drop a transaction of its append-only file at its next start.|
|A watch and a transaction for each key.|No. `EXEC` ends every watch, so each key would need its own look and round trip.|
|Rename the old value aside, and put it back after a breach.|No. A node's death would leave those keys in the source.|
|A script that reads the server's count of changes.|No. That count falls at each save, and servers differ in what they count.|

A script with one write is replicated as that write alone. The stamp also lets a key expire first, which an `EXISTS` did before.

**Test.** `a_stray_write_is_not_overwritten_by_a_batch_that_is_on_its_way`, for a value and for a deletion.

**Cost.** One more round trip for each batch. The master runs two scripts and two `DUMP`s for each key. It must allow `EVAL`, which `cut-over` checks.
