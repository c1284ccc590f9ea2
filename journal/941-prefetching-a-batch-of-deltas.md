# 941 Prefetching a batch of deltas

Subject: speed. State: current.

A node lists one line of every place that 16 deltas or acknowledgements will touch, prefetches the list in one go, and fetches long runs only two messages ahead.

**Problem.** A parity prefetched each delta's bytes four messages ahead ([854](854-a-short-way-for-deltas.md)), and still waited: for the prefetches themselves, for the log's record, and for one pointer after another in the lane's own state. A batch meets each lane about once, so that state is cold too.

**Options.** A program with only a parity's memory traffic tried them: 23 lanes, batches of 30, and caches swept every second batch. Cells are ns a delta, as medians of 400.

|prefetch|quiet Zen 3|shared Zen 5|
|---|---|---|
|none|579|817|
|whole ranges four ahead, as it was|420|507|
|that, with the log's record|391|460|
|everything for the batch first|423|443|
|one line for each line that is hashed or added, with the record|384|444|
|one line of each place for the batch, and the rest two ahead|384|403|
|**that, with the record**|**352**|**335**|

A prefetch does not retire until its address is translated, so walks of the page tables overlap only when nothing lies between them.

**What failed.** The first build made three passes over the batch: the lanes' fields, the first lines, and the rest. It decoded each message and looked its lane up in each, and had about 25 instructions between two prefetches. A parity gained under a tenth.
Prefetching the lanes' own fields gained nothing, since the loads of one pass overlap by themselves. Now one pass only writes addresses down.

**The acknowledgement's return.** The first of a write's two acknowledgements used to flush its lane, and wake every client that waited there, for nothing. It now only notes the position. A follower that was full or not yet aligned still causes a flush.

## Each change left out

Two clusters of one build differ by more than any of these. So the variants took turns inside one cluster, every 60 ms for 130 s, and each slice was compared with its neighbours. That switch was not committed.
Sixteen nodes at 6+2 shared three cores of a busy Zen 5 machine. Cells are µs on all nodes, with standard errors of 0.09 for `SET` and 0.04 for the mix. The parities' part is in brackets.

|left out|`SET`|77% reads|
|---|---|---|
|nothing|14.82 (3.69)|6.84 (1.22)|
|one list for the batch, rather than one for each message|15.32 (3.93)|6.88 (1.27)|
|prefetching the log's record|15.00 (3.78)|6.95 (1.27)|
|prefetching for acknowledgements|15.02 (3.69)|6.90 (1.24)|
|prefetching for the owner's commit|14.98 (3.69)|6.95 (1.24)|
|prefetching the frame's buffer|15.00 (3.68)|6.90 (1.23)|
|[next fit](942-records-that-follow-each-other.md), then with an eighth|14.97 (3.78)|6.93 (1.27)|
|no flush for the first acknowledgement|14.94 (3.67)|6.92 (1.24)|

So each is worth about 1%, and the list 3% of a `SET`; only that one is well outside the error. At the owner, that build prefetched a whole record. A shorter run showed no gain from more than its first line, which is what it fetches now.

Gathering deltas for longer gained nothing, and was not kept. Sending only when idle or after 1 ms, however light the load, gave 14.69 and 6.94. With 4 ms it gave 14.74 and 6.83.

Together with [942](942-records-that-follow-each-other.md) and [943](943-frames-that-are-written-once.md), a parity's user time fell from 1.52 µs a delta to 1.18 on the quiet machine, which is 1.8 times the model's ([940](940-a-write-beside-the-model.md)).

**Cost.** 2 KiB a node, and about 400 instructions a delta at a parity.
