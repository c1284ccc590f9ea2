# 2900 A survey in the order of the heap

Subject: rebuilding. State: current.

A new owner lists where its records end, and then reads them once, in the order of the heap, for both the free map and the times of expiry. With small keys, a restart takes under a quarter of the CPU that it did.

## The problem

After a takeover or a crash, a node with 20 million keys kept its request thread busy for 10 s or more. The free map and the times of expiry are outside the lane, so each new owner made both anew. Each was a pass over the index that read every record's trailer. Records lie in no order, so each read fetched, copied and verified a page of 1 KiB, for 8 bytes.
The survey also split one unknown range into a B-tree entry for about every fourth key, and clients' writes had to search that tree.

Under load the duty cycle held this to a quarter of the thread, so it lasted four times as long: the busiest loop went from 18% to 41%, and the median read doubled.

## The options

|option|verdict|
|---|---|
|A smaller share of the thread|Compaction and expiry would wait for minutes.|
|Survey only when there is much to reclaim|A lane's holes stay near the threshold, so that is almost at once.|
|Mark free bytes in the lane, so that it can be walked|A new format, and each freed block would make a delta.|
|Copy the lane from a snapshot, and survey it on another thread|It takes a lane's worth of memory just after a failure, and the one snapshot that long scripts use. The copy costs about as much as the pass below does for values of 1 KB. The holes would still be entered on the request thread, and small nodes would need the old way too.|
|**Read the records in the order of the heap, once**|Built.|

The first pass over the index only notes each record's end, in two bytes. The ends are sorted a stretch at a time, so each page is verified once for all its records, and neighbours are marked as one block. The same read gives the record's time of expiry.

## What had to be shown

- **A listed end may be stale.** It is used only while it lies in an unknown range, since a block leaves those before it is moved or freed.
- **That is false across a rollback.** My first version listed an end that the same transaction had just made, by shortening a record. The rollback made the range unknown again, and the survey would have read a trailer from the middle of a value, and might then have freed bytes in use. I found that by reading. A transaction that has placed anything now lists only ends that are still unknown.
- **A record that is rewritten first is never read**, and a write that keeps its expiry noted no time. So a write that frees an unknown block now notes it.
- **A purge needs every time**, since a floor is forgotten on the strength of it. So a purge visits every group as before, and so does a lane whose survey is stuck on a damaged tree.

## Measured

One of four nodes at 2+1 was killed and restarted on its state directory, with no clients. Every key had an expiry. The figure is all the CPU time of the new process in its first 12 s, on busy cores, once each. An idle node takes about 0.3 s of that.

|the node's keys|before|after|
|---|---|---|
|1.36 million of 16 to 64 B|3.25 s|0.70 s|
|450,000 of 100 B to 4 KB|1.13 s|0.53 s|

## What is left

The work is still on the request thread, and still grows with the keys. A value of 1 KB or more has its trailer in a page of its own, so there the gain is only that one pass does for two.
A lane that has had a large collection is also audited through its index, and if a client rewrites an anchor before the survey reads it, the survey falls back to the old pass.
