# 855 Pages that a lane keeps

Subject: speed. State: current.

A busy lane keeps verified copies of its first page and its directory for one tick, and only reads from them.

**Problem.** With [copies](850-a-transaction-on-copies.md), a `GET` copied and hashed 4.3 pages. One was always the lane's first, and one a page of the directory, of which it read four bytes.

**Design.** `stripe` knows nothing of directories. It keeps page 0 and any page from which exactly one word was read, up to 16 pages, once the lane has had 32 transactions in a tick. A commit adds its delta to them. A retraction, a transaction in place and each tick drop them.

|option|why not|
|---|---|
|One cache for the node, valid while the page's checksum is the same.|A change leaves a 32-bit checksum the same once in 4 billion, which at 1.2 million writes a second is once an hour.|
|Keep the copies for good, as the model does.|Nothing checks them again. A bit that flipped in one would give wrong answers until the next change, and every lane of a node would take up to 16 KiB more.|
|Let writes start from them too.|It would save a `SET` one more page. But a flipped bit would then be sealed into the page's checksum, and the page could never be decoded again.|

**What it risks.** A flip in a kept page, in the tenth of a second that it lives, is not noticed. That is a few kilobytes a lane, like its free map. Damage to the lane's own first page is found by the next write, or at the next tick's first read.

**Gain.** A `GET` hashes 3.3 pages, by callgrind. In time that was 2%: 3.67 µs against 3.75, or 0.89 (0.85–0.90) of Valkey against 0.87 (0.85–0.87), in three rounds on the machine of [857](857-the-write-path-step-by-step.md). Writes gain nothing.

**Test.** `the_pages_that_a_lane_keeps_show_every_change`.
