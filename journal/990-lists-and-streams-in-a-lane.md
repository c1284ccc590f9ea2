# 990 Lists and streams in a lane

Subject: memory. State: current.

A list and a stream's entries are one structure, a counted tree whose leaves have labels and whose elements have no keys.

## The problem

Mailboxes, job queues and event logs need lists and streams. Three things make them harder here than in Redis.

- A lane may take 1.25 times its raw data at 6+2, or the node passes 1.7x. A queue of job ids has elements of 6 to 20 bytes.
- Every changed byte goes to every parity. A queue that shifts a leaf at each pop sends a kilobyte for nothing.
- The existing tree is keyed. Compaction finds a node's parent by searching for one of its keys, and a new owner surveys a tree with a key for its cursor, while the tree changes.

## Options

Only the last was built. The figures of the others are worked out, not measured.

|design|why not|
|---|---|
|A key for each element, in the existing tree|A key of 4 bytes and a length on an id of 6 is 1.83 before parity. `LINSERT` needs keys between keys.|
|Chunks of elements, keyed by the position of their first|`LINSERT` and `LREM` renumber every chunk on one side: 10,000 rewrites in a list of two million.|
|A label for each leaf, with fractions for splits|Inserts that converge on one place add a bit to the label at each split. 100,000 of 100 B give labels of 2.5 KB.|
|Labels of fixed width, spread out again when they run out|The amortised cost is small, but one request may have to relabel most leaves. It would pass its limits, and fail at every retry.|
|A pointer from each node to its parent|A branch moves whenever it grows, and would rewrite a word in each of 70 children, on 70 pages.|
|**Labels that need not be distinct**|Chosen.|

A new leaf at either end gets the next even number. The halves of a split share their label, with an odd separator between them. To find a node, maintenance walks the branches among which its label may lie, and reads no leaf.
So no request ever relabels. The worst case, a list built wholly by `LINSERT`, only makes a move read about 1% of the list's bytes.

## Gaps

The first and the last leaf keep unused bytes at their outer ends, at most a twelfth of the list. A push writes into the gap. A pop widens it, up to a 48th, and then gives it back to the heap.
A push and a pop of 100 B together change 286 B in a queue of 1,000, and 300 B in one of 100,000 (`a_long_queue_changes_little_more_than_its_elements`).

All but the first byte of a stored element count as raw data. That overstates an element of 128 B or more by under 0.8%. In return a leaf's raw bytes follow from what its parent knows, and a trim frees leaves unread.
A trim that keeps under a 64th copies what it keeps, and hands the old tree to maintenance.

## Memory

A lane's length over the bytes that clients wrote, for capped lists and streams after two full turnovers (`tests/sequences/costs.rs`). The limit is 1.25. An entry counts as its fields, its values and 8 B.

|list|ratio|stream|ratio|
|---|--:|---|--:|
|1 of 100 B|1.12|2 of 100 B|1.19|
|12 of 10 B|1.19|10 of 40 B|1.16|
|20 of 100 B|1.02|90 of 40 B|1.24|
|50 of 100 B|1.16|10,000 of 30 B|1.10|
|380 of 10 B|1.20|100 of 4,000 B|1.02|
|40,000 of 8 B|1.16|||

**What failed.** With one limit of 2 KiB on packing, 220 elements of 10 B took 1.279: the anchor came on top of a tenth for lengths. The limit now rises by 16 B for each element, to 4 KiB. That list takes 1.11, and a push at its front costs a longer delta.

`status` counts a stream's entries as they are stored, which adds a byte for each field to its raw data. It counts nothing of the groups.

Not built: integers in binary, field names shared among entries as in Redis, and compression of packed sequences. Each would save memory that the promise does not need, and would cost a copy at each read or a compression at each push.

## Streams

- An id is found by [probing the leaves](992-queues-beside-valkey.md), starting with the last. Ids as separators would save a few descents, but would need a second form of the tree.
- The last id and the counts are in the key's record, so a short stream with no group needs no anchor. Ids go on rising at an heir whose clock is behind.
- Groups, consumers and pending entries are a plain ordered map in the anchor's second tree. Names get numbers, so a pending entry repeats none. The tree is counted, so every count in `XPENDING` and `XINFO` is the difference of two ranks.
- `MAXLEN ~` removes batches of 100 entries or about 4 KB, which is what Redis's nodes hold by default.

## The format

Four kinds of record were needed and three numbers were free. A large kind is never compressed, so the tag's bit for compression now tells two of those apart.

Raising every lane to format 3 would have needed a migration, and would have closed the way back to 0.1.0 for users with no lists. Instead a lane's superblock changes to 3 in the delta that gives it its first new record. 0.1.0 checks each lane's superblock, so it refuses exactly the lanes that it would misread.
Renaming a lane's only key empties it for a moment, which writes the superblock afresh, so a rename sets the format too. The audit of a lane asserts the format.
