# Memory: decisions

<!-- generated -->

- [006 A heap that reads backwards](../006-a-heap-that-reads-backwards.md). A block has only a trailer, so that compaction can find the topmost. *Replaced in part by [027](../027-a-chart-outside-the-lane.md).*
- [007 The index, and finding what has expired](../007-index-and-expiry.md). The index splits one bucket at a time, and expired keys are found by sampling.
- [025 The last tenth of memory](../025-the-last-tenth-of-memory.md). Trade some speed for memory under rewrites, since memory is the promise.
- [027 A chart of free bytes, outside the lane](../027-a-chart-outside-the-lane.md). Keep the map of free bytes outside the lane, where it costs no deltas.
- [037 The program's own pages](../037-the-programs-own-pages.md). A linker script keeps cold code out of memory. *Replaced in part by [047](../047-the-layout.md).*
- [051 What compression would save](../051-what-compression-would-save.md). Compression with dictionaries would save more than any change of code.
- [063 The last hundredths of memory](../063-the-last-hundredths-of-memory.md). Fixed costs took a small cluster over 1.7x; a node's logs can share their spare room. *Replaced in part by [109](../109-one-ledger.md).*
- [078 A fast codec for records](../078-a-fast-codec-for-records.md). The default codec is our own, which packs ids as LZ4 cannot.
- [079 Dictionaries in the lane](../079-dictionaries-in-the-lane.md). A dictionary lives in the lane that uses it.
- [081 Compacting once sizes settle](../081-compacting-once-sizes-settle.md). Compact further once a lane's sizes have settled.
- [109 One ledger](../109-one-ledger.md). Every queue and log gets its limit from one account of the node's memory.
- [110 Writes pay for holes](../110-writes-pay-for-holes.md). A write to a lane with too many holes pays for compaction, so that shrinking values cannot outrun it.
- [121 A removal needs no room](../121-a-removal-needs-no-room.md). A compressed collection has a bit for each member, so that a full cluster can shrink.
- [300 The guide's size with parity nodes](../300-the-guides-size-with-parity-nodes.md). The narrowest pods hold an eighth less than the formula, not a tenth.
- [862 A frugal node](../862-a-frugal-node.md). A node that would pass 1.7 times its raw data under heavy rewrites, and need not, keeps half the holes and gives its links half the room, at the price of a third of its fastest writes.
- [901 A time for each bucket](../901-a-time-for-each-bucket.md). Each one or two buckets of the index have the time of their soonest expiry, so a key that nobody reads is reclaimed within a tick or two, for under a third of a byte a key.
- [952 What a frugal node can spare](../952-what-a-frugal-node-can-spare.md). Measured from outside, a small 4+2 cluster stays under 1.70x as its values drift and in an overload, but reaches 1.72x when it is also backed up; nothing that was tried wins back its speed within the promise. *Replaced by [1051](../1051-a-small-node-with-a-backup.md) and [1051](../1051-a-small-node-with-a-backup.md).*
- [990 Lists and streams in a lane](../990-lists-and-streams-in-a-lane.md). A list and a stream's entries are one structure, a counted tree whose leaves have labels and whose elements have no keys.
- [1003 Rows of the bits that differ](../1003-rows-of-the-bits-that-differ.md). A leaf of a large set or sorted set stores only the bits in which its entries differ, which brings numbered ids under the promise. *Open.*
- [1051 A small node with a backup](../1051-a-small-node-with-a-backup.md). A small 4+2 cluster that is backed up under flat-out writes now peaks at 1.69x, where it took 1.72x; it pays with 30% of those writes.
- [1404 Where a small node's memory goes](../1404-where-a-small-nodes-memory-goes.md). A small node passes its bound because its program, its heap's waste and its files take about 32 MiB, where the ledger allows them 24. *Replaced by [1412](../1412-a-fault-maps-a-whole-folio.md) and [1412](../1412-a-fault-maps-a-whole-folio.md).*
- [1415 A pod of many sizes](../1415-a-pod-of-many-sizes.md). The room that a pod keeps for the loss of two nodes of one group is reckoned with its mean host and node.
- [1417 An overdraft for workers](../1417-an-overdraft-for-workers.md). `XREADGROUP`, the claims and the commands that set an expiry may pass a node's limits by a 64th, which no other write can take. *Open.*
- [1419 What is left of room and overload](../1419-what-is-left-of-room-and-overload.md). A shaped link did not show the overload in which requests wait for tens of seconds, and three kinds of full pod can still lack room for a repair. *Open.*
- [1853 A long string needs room beside the old](../1853-a-long-string-needs-room-beside-the-old.md). Overwriting a string of over 1 MiB takes room for both strings, and that stays a known issue.
- [2020 A payload is sorted in windows](../2020-a-payload-is-sorted-in-windows.md). `RESTORE` reads a payload several times if it cannot hold all the members at once, so a small node takes back what it has dumped.
- [2202 One budget for a node's receipts](../2202-one-budget-for-a-node-s-receipts.md). The lanes of a node share one budget for buckets of receipts and one for long replies, since a bound for each lane was both too large and too small.
- [3352 Eviction](../3352-eviction.md). A full cache refused 61% of its writes. With a policy, a node that denies a claim now has every lane that takes its room make some holes. No write of a growing cache is refused, and the hit rate is Valkey's.
