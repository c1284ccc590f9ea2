# 2200 Where receipts are kept

Subject: clients. State: current.

Receipts are in a hidden hash table of fixed slots in each lane, in which most writes overwrite one slot.

## The problem

At the libraries' defaults five kills doubled 36 calls, and [no node can tell a repeat from a new write](1361-no-node-can-tell-a-repeat-from-a-new-write.md) unless the request says so. A ticket says so, and the node must then keep the reply wherever the write goes.
A prototype kept receipts in ordinary keys, 256 to a slot. It gave no wrong answer, but scans showed them, a flush removed them, and a pipelined `SET` went from 15.8 to 28.2 µs at the owner and the parities together. The goal was a quarter more at most.

Two loads matter. Kestrel has thousands of clients that each write rarely to any one lane. A gateway is one client with thousands of requests under way.

## The options

Only the first two were measured, by the prototype. The others were judged by the pages that a write would touch.

|option|cost|
|---|---|
|Buckets of receipts in ordinary keys|+78%. Each write rewrites a whole value.|
|A hidden record for each client, in the keys' index|+37%, as modelled by overwriting a second key of 32 bytes. Compaction and reshapes come free. But a rare writer inserts a record and expiry deletes it, and both change the header.|
|One log for the lane, with an index in the owner's private memory|The cheapest write. But an heir must decode the whole log before its first ticket, the index must be rolled back with each transaction, and `oldest` frees nothing.|
|A bucket for each client's receipts|One page for a rare writer. A gateway's bucket would be hundreds of pages, all verified at each write.|
|A slot for each receipt, by client and number|Even, but the client's fence needs a second slot at every write.|
|**The client's latest receipt in one slot with its marks, and each earlier one in a slot of its own**|One slot for a rare writer, two for a gateway. Chosen.|

A slot has 48 bytes, which hold a reply of 24: any integer, and a stream's id. A longer reply has a block of the heap. The two marks are stored as distances below the number.
Buckets of 21 slots are found by extendible hashing, since that splits the very bucket that is full. Linear hashing would have needed overflow chains. The directory's words stay among the lane's kept pages.

A slot under the floor is free, so ageing writes nothing but the floor, and that about once a second. The root takes ten unused pointers of the first page. That lowers the most keys with short chains from 380 to 230 million in one lane.

The heap used to be freed whole with its last key. A queue's lane does that at every pop, and the table must survive it. So a lane with a table keeps its index, and maintenance frees both once the table is empty.

## What it costs

All on one busy machine, with 4+2 and values of 256 bytes. Times moved by up to a third between runs, and counts do not.

|measure|no ticket|ticket|
|---|---|---|
|CPU of a pipelined `SET` from 1,000 clients, owner and parities, medians of 8 alternating runs|10.9 µs (9.0 to 11.2)|12.8 µs (10.9 to 14.0), +17%|
|the same, 4 runs of one kind after the other|10.2 µs|13.1 µs, +28%|
|the same with no kernel (`counts --time tickets`)|2.9 µs|3.8 µs, +32%|
|the same from one client with 200 requests under way|2.9 µs|4.2 µs, +45%|
|instructions, owner and two parities, 16 deep|21,400|29,400, and 32,600 from that one client|
|CPU of all nodes for 5,000 connections with no pipelines and 23% writes, medians of 3|47.5% (43 to 50)|48.2% (42 to 57)|

So the goal of a quarter is met in one order of runs and missed in the other, and a gateway's pattern is dearer. The last row gains from sending no keepalives.
A `GET` and a `SET` with no ticket count 9 and 19 instructions more than in 0.3.0, of 5,281 and 22,865, with all other changes since.

Of the owner's 7,100 extra instructions, about 1,400 copy and verify the bucket, which nearly always lies on two pages. About 2,100 write, hash and log the slot, 600 are the prefetch, and 450 parse the ticket. The rest is spread over two look-ups.
Aligning buckets to pages, one look-up in place of two, and parsing eight digits at a time would save about a quarter of that. None was built.

The prefetch of the bucket gained nothing with 1,000 clients: 2.87 and 2.90 µs with it, and 2.90 without, in the runs that were not disturbed. It stays for tables that do not fit in the cache, where it is not measured.

Memory is modelled. If no client freed any, 1.2 million writes a second would keep 144 million receipts. At 48 bytes in buckets that are 69% full, that is 10 GB, or 0.17% of 6 TB. [The budget](2202-one-budget-for-a-node-s-receipts.md) bounds it anyway.

## In a reshape

A receipt does not name its slot, and a fence is for all slots, so every target gets every receipt. At first each changed receipt was copied in a transaction of its own, ahead of the keys.
Changes to a hot key merge, but its receipts do not. A test by someone who did not write it ran 106,000 `INCR` a second on eight keys, and the reshape never ended.
Now receipts go in batches of 32, behind the keys, and those that their clients have freed are skipped. A copy that still falls behind stops following, and copies the bounded table once the lane has closed.

## In the simulator

All tries of a ticket are one call of its key's history, so the check of linearizability finds a second run. The clients also lose replies on purpose, and send old tickets again. Each of five planted bugs failed the first or the second seed.
The check that no late write undoes a later one first failed 9 of 700 seeds falsely. The search places a call that changes nothing as early as it can, which is wrong if that call fences another. Leaving such fences out was too weak, so the search now tries both orders for them.
