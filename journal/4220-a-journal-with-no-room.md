# 4220 A journal with no room

Subject: memory. Kind: bug. State: current.

**Found by** k79, in one seed of 1,700. A full cluster refused every write to a long script's slot. That seed no longer replays, so the simulator's script below stands for it.

**Causes.**

- Each member that is added to a large collection moves its leaf, and leaves a hole that no later leaf fits. One step needed all that room at once, and the journal stopped the maintenance that closes holes.
- A script that freed more than it took got no padding. But its additions might come first in the journal, and only maintenance frees a deleted collection.

**Fix.**

- Once a step has lacked room, each member of a batch is stored in a step of its own, ahead of the batch. To store it again changes nothing, so the journal keeps its format, and an heir needs no note.
- Maintenance goes on between those steps, and so does the evictor. It expires nothing there. A purge would otherwise have ended at the time 0 with nothing reclaimed, and let go of a floor that still hid keys.
- Every script's additions are padded, so one that has no room for them gets `OOM` before its commit. A value that replaces one at least as long needs no padding.
- A script that frees memory has its deletions of keys applied first.
- `status` shows a journal that stays stuck.

My first guess was that padding alone would do. One layout agreed, and the next did not. In 20 layouts, with padding and deletions first:

|single steps and maintenance|slots that took writes again|
|---|---|
|without|4|
|with|20|

**Cost.** In a full cluster, a script that deletes a large key can add about a third as much as before: 60 fields in one layout, against 170. A script that does not grow reads each key that it has replaced once more.

**Still open, by reading.** A list's or a stream's step is not split, and one member may move a value that is longer than all free room. Sixteen scripts that inserted beside elements of up to 120 KB were all applied. The cure is a claim beyond the overdraft, which changes the stripe's protocol.
A view that outlasts changes of other slots was designed, on a snapshot, and not built. It would be stale for those slots, and a request that reads both kinds would have to be told from the others.

**Test.** `a_script_that_a_full_cluster_has_taken_is_applied`.
