# 940 A write beside the model

Subject: speed. State: open.

Run side by side, the product and the model differ by 0.5 µs of kernel time for a `SET` and by 7.2 of user time; the stripe's side has won back 1.4 µs, and the goal is still missed.

**Problem.** [857](857-the-write-path-step-by-step.md) left a `SET` at twice its budget, with a flat profile and no account of the difference.

## The account

Sixteen nodes at 6+2 had state directories, default flags and 3.6 million keys, on eight cores of a quiet Zen 3 machine. Requests came 16 deep from 1,024 connections, with Zipf keys, and every answer was checked. Cells are medians of three alternating rounds.
"Before" is `8acf0fb9`, and "after" is `97827dd2`, which adds only [941](941-prefetching-a-batch-of-deltas.md) to [943](943-frames-that-are-written-once.md).

|a `SET`|Valkey|model|before|after|
|---|---|---|---|---|
|owner, user µs|3.20|2.45|7.92|7.47|
|owner, kernel µs|1.39|2.70|2.91|2.70|
|both parities, user µs||1.33|3.04|2.35|
|both parities, kernel µs||0.68|0.94|0.87|
|page faults|0.003|0.005|0.091|0.071|
|times that a node was scheduled|0.005|0.015|0.020|0.019|
|packets between nodes||0.074|0.094|0.093|
|bytes on the network|1,183|3,647|3,749|3,761|
|**requests a CPU second, over Valkey's**|1|0.64 (0.59–0.64)|0.31 (0.28–0.32)|0.34 (0.30–0.35)|

|77% reads|Valkey|model|before|after|
|---|---|---|---|---|
|owner, user + kernel µs|2.01 + 1.10|1.15 + 1.44|3.82 + 1.55|3.59 + 1.52|
|both parities||0.34 + 0.29|0.78 + 0.35|0.69 + 0.32|
|packets between nodes||0.034|0.038|0.035|
|**requests a CPU second, over Valkey's**|1|0.97 (0.96–1.02)|0.50 (0.49–0.57)|0.52 (0.52–0.59)|

With the work on the request's side as of `d2c1f53c`, the same run gave 0.33 (0.30–0.35) and 0.58 (0.51–0.59). That build had switches for timing, all off. **The goal was 0.8 at least.**

- **The network is not the difference.** Bytes, packets and wake-ups are within a third of the model's, and the kernel's time is now within a tenth.
- **A parity is near its budget**: 1.18 µs, against 1.05, and 0.67 in the model. It was 1.52.
- **The owner is not**: 7.5 µs, against 3.7, and 2.45 in the model. That is five sixths of what is left.

A profile on a shared Zen 5 machine divides the owner's user time of a `SET` as follows. Its functions were assigned by reading, and the shares scaled to the unprofiled totals.

|µs at the owner|model|product, with the request's new side|
|---|---|---|
|prefetching, copying and verifying pages|0.93|1.33|
|other copies: the value, the log and the frames|0.14|0.41|
|the delta, its checksums and its hash|0.28|0.47|
|index, record and free map|0.26|about 0.9|
|logging, adding and sending the delta, and its acknowledgements|0.24|about 1.0|
|parsing, dispatch, leases, replies and the loop|0.12|about 1.8|
|all|2.0|6.0|

## What a place in memory costs

These machines have no counters of misses. So a program prefetched 256 random lines back to back, with cold caches, and then changed them.

|ns a line: Zen 3, Zen 5|small pages|huge pages|
|---|---|---|
|within 400 MB|41, 68|23, 33|
|within 4 MB|26, 40|13, 14|
|within 64 KB|8, 7|7, 6|

The kind of prefetch made no difference, and plain loads were as good. So even at best a new page costs three to nine lines, and a delta meets about eight pages and forty lines at each holder. That is 0.5 to 0.6 µs, or nearly all of the model's parity.

## What else was tried

|idea|result|
|---|---|
|One kernel for a whole delta, with its tables loaded once (`6d048986`).|3,175 instructions for a `SET` on three nodes, against 3,053. A delta has only 5.5 extents, and those of one word never made a call. Withdrawn.|
|Fewer steps for each extent, and one look-up in the flush (`bd0c1e4b`).|34,180 instructions against 34,790. Kept, but too little to time.|
|Never giving the heap's pages back.|1.01 (0.95–1.03) on the mix.|
|That, with the heap in huge pages.|1.02 (0.99–1.05).|
|That, with all private checksums in one huge page too.|1.04 (1.00–1.11). It would take megabytes in each node, which a small cluster does not have.|
|That, with the program's code in huge pages too.|0.97 (0.95–1.04).|

The last four were tried by intercepting `mmap` and `madvise`, with all clusters loaded at once on the same cores of the shared machine. In that run "before" gave 0.90 (0.85–0.98).

## What is left

- Under `SET`s alone, a parity's logs hold more than its ledger lends them, so they shrink and grow all the time. With the owners' logs that is about 0.5 µs of kernel time. On the mix it is a tenth of that. The cure is more memory, so it stays.
- `LaneLog::append` runs 680 instructions that are in no loop, for records, slots, digests and counts that the model lacks. They are what finds an old or damaged file.
- **A wrong guess** was that the rest would go with [logs by link](944-logs-stay-with-their-lanes.md). The next step is at the owner: a short way for a plain `SET`, as there is for a read, and a free map that touches fewer pages.

## What it costs elsewhere

On the shared machine, with no pipelining, the new build did 1.03 (0.99–1.03) of the old one's requests a CPU second on the mix, and 1.08 (1.01–1.09) on `SET`s.
Under `SET`s flat out, in three rounds, all logs together peaked at 33 to 38 MiB before and at 34 after. All heaps peaked at 136 to 149 MiB before, and at 138 to 149 after.
