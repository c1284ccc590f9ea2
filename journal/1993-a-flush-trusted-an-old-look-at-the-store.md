# 1993 A flush trusted an old look at the store

Subject: backups. Kind: bug. State: current.

`flush` makes a round of the backup before it deletes.

**Found by** a developer (a model), who looked for what relies on the word of `status`.

**How it showed.** An idle cluster's store was emptied, and `flush` ran at once. It said that a restore could undo it, but the backup had no key.

**Cause.** It went by `status`, which [cannot be exact](228-a-backup-that-was-outranked.md). A round is exact as of its start. We did not have `status` make one: each changes the map, needs a quorum, and has every node list the store. So that known issue stays.

**Cost.** One more round, which took 0.9 s on seven nodes with three busy cores. If the round fails, nothing is deleted. Once `status` calls the backup behind, `flush` warns and goes ahead, as before.

**Test.** `a_flush_can_be_undone_though_the_store_has_just_been_emptied`.
