# 850 A transaction on copies

Subject: protocol. State: current. Replaces: 531.

A transaction works on private, verified copies of its pages, and goes on in the lane itself only beyond 256 KiB of them.

**Problem.** A request verified a page, parsed it in place, and verified it again at its end. No wrong answer got out, but a page that changed in between was parsed, and could stop or hang the node ([531](531-a-flip-in-a-read-can-stop-its-node.md), [540](540-a-page-that-changed-was-parsed.md)).
It was also slow. Each page was hashed twice, and a write took its delta out of the lane and put it back for the second check. Every write first copied and hashed its old bytes into the undo file.

**Design.** A page is copied, and the copy is hashed. Reads lend slices of the copies, writes change only the copies, and the commit takes the new checksums from them. The old checksum is the one that the copy matched, so a checksum that flips meanwhile does not reach the parities either.
A rollback forgets the copies. A look back XORs the unsaved deltas into each copy, and no longer changes the lane and changes it back.

A read lends one slice, so a range that spans pages needs them side by side. Such a range gets a new run, and pages that already have a copy are copied from there. A write changes every copy.

|option|why not|
|---|---|
|Copies for reads, with writes going to the lane as well, as in the first prototype.|It can stop using copies at any moment, which is simple. But it keeps the undo file on every write, and gained no speed.|
|Copies for every transaction, however large.|A scan can touch 100 MB in its 25 ms. Reads lend their slices until the next write, so no copy can be reused meanwhile. Two long values that share a page would also be copied again at each change from one to the other.|
|A second mapping with the lane's offsets, so that pages are side by side by themselves.|Each copy would go to cold memory, through a page table of its own.|
|Run a transaction again in place once it has outgrown its copies.|Every caller would need a new outcome, and a script would be charged twice.|
|**Go on in place from the access that has no room.**|Chosen. The delta so far is added to the lane, and the old path takes over. Earlier reads may still lend copies then, so the lane moves from a `RefCell` to a `OnceCell`.|

Every transaction now verifies, so the rule that recovered pages are verified before their first use is part of [check-pages], and is gone.

**The log.** A look back and a retraction now copy each delta, and hash the copy. If it is not what was logged, they fail, and the node gives up its lanes at its next tick, where it used to exit ([645](645-a-delta-of-an-old-log.md)).

**Still open.** A request of over 256 KiB of pages or of delta parses in place. So do a look back past 64 KiB, and a write to a lane that has pages in private memory for lack of room. A tail, a backup and a parity that applies a large delta still end the node if the log has changed.

**Tests.** `a_page_that_changes_after_a_small_request_has_verified_it_stops_no_node`, `a_log_that_changes_under_a_look_back_stops_no_node`, `a_small_transaction_leaves_the_files_alone_until_it_commits`, `a_transaction_that_outgrows_its_copies_keeps_its_writes_and_its_view`.
The simulator's transactions have room for 32 pages, and a quarter of its seeds use no copies at all. Of 300 seeds, 298 went on in place at some point, and none failed.
