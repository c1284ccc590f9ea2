# 857 The write path, step by step

Subject: speed. State: open.

Each step of the stripe's side of a write was timed alone and left out; together they gain 1.2 on the mix over the same build without them, and a `SET` is still far from its budget.

## Each step alone, and left out

One build had a switch for each step, and 19 clusters took turns on eight cores of a quiet Zen 3 machine. Each had 16 nodes at 6+2, state directories, default flags and 2 million keys. Requests came 16 deep from 1,024 connections, with Zipf keys, and every answer was checked.
Cells are requests a CPU second over the build with every step, as the median and range of five rounds of 1.2 s. The idle clusters' ticks add to each figure, and single rounds differ by a tenth, so only the larger effects are real.

|step|left out: 77% reads|left out: `SET`|alone: 77% reads|alone: `SET`|
|---|---|---|---|---|
|[copies](850-a-transaction-on-copies.md), with kept pages|0.90 (0.78–0.94)|0.95 (0.89–1.01)|0.90 (0.83–0.99)|0.93 (0.81–0.98)|
|[the cursor](851-a-redo-cursor.md)|0.94 (0.87–0.98)|0.98 (0.93–1.18)|0.85 (0.79–0.88)|0.92 (0.80–0.99)|
|[adding from the receive buffer](854-a-short-way-for-deltas.md), with its layout and prefetch|0.89 (0.83–1.05)|0.93 (0.88–1.01)|0.94 (0.90–1.07)|0.93 (0.81–1.01)|
|[the hash's kernels](852-hashing-a-line-at-a-time.md), with AVX2 only|0.95 (0.88–1.01)|1.03 (0.88–1.05)|0.90 (0.78–0.96)|0.88 (0.83–0.94)|
|[huge pages](853-huge-pages-in-a-state-directory.md)|0.93 (0.87–1.09)|0.97 (0.85–0.99)|0.89 (0.81–0.91)|0.93 (0.87–0.95)|
|[kept pages](855-pages-that-a-lane-keeps.md)|1.00 (0.88–1.04)|1.02 (0.97–1.14)|||
|prefetching a lane's state, since removed|0.98 (0.91–1.04)|1.06 (0.93–1.15)|||
|no step|0.82 (0.81–0.94)|0.91 (0.78–0.96)|||
|d1a272ec|0.90 (0.79–1.01)|0.95 (0.84–1.00)|||
|Valkey 9.1|2.29 (2.14–2.51)|4.00 (3.71–4.11)|||

"Alone" is to be read against "no step". Every variant had an early form of the rolling executor, and all else that had been added since d1a272ec. Why "no step" is below that release was not found out.

Three more variants only bound what is left:

|variant|77% reads|`SET`|
|---|---|---|
|no commits of logs' headers, and parities' records in one hot buffer (unsafe)|1.00 (0.93–1.06)|1.16 (1.03–1.18)|
|no checksum of frames' messages (unsafe)|1.01 (0.88–1.08)|1.07 (0.90–1.14)|
|a busy turn always gathers deltas for up to 1 ms|1.02 (0.92–1.09)|1.01 (0.93–1.06)|

The second led to [one hash for a delta](852-hashing-a-line-at-a-time.md).

## Where it stands

These are from the script's usual run, of 3.6 million keys, on quiet Zen 3 machines. They are two runs on two machines, so only the ratios to Valkey can be compared. The second build also has the finished executor, and all else that was added in between.

|µs a request, and requests a CPU second over Valkey's|`GET`|`SET`|77% reads|
|---|---|---|---|
|with every step of the first table|3.67, 0.89|18.3, 0.27||
|with one hash for a delta, and the short way|3.27, 0.94|14.8, 0.29|6.75, 0.47|
|the goal|||0.8 at least|

**The goal is missed.** In the first run a `SET` took 13.7 µs of user time on its three nodes, against a budget of 5.8. The split between owner and parities was measured only on the shared Zen 5 machine, before the last steps: about 6.0 µs at the owner and 1.2 at each parity, against 3.7 and 1.05.

## What else was tried

On four cores of a shared Zen 5 machine, in seven rounds, two equal builds differed by 6% in the median. None of these differed by more for the better, so none was kept:

|variant|`SET`|77% reads|
|---|---|---|
|the same build again|0.94|1.01|
|prefetching pages as non-temporal|0.93|0.98|
|writing logs' records past the caches|0.98|0.96|
|frames of 12 KiB, and reads of 64 KiB|0.87|0.96|
|prefetching 12 deltas ahead, or 2|0.92, 0.97|0.96, 0.97|
|moving a link's unacknowledged bytes a sixth as often|0.96|1.05|
|prefetching the log's next record|0.95|1.02|

A wrong guess was that held writes and look backs made many requests run twice. Counters showed that at most 1% of transactions are rolled back, and almost none outgrows its copies. A `SET` copies 5.4 pages, and its delta has 6 extents and 1,240 bytes.

## The distance from the roofline

The roofline is the model, which has the same pages, checksums and crash safety. It was counted with AVX-512, and the product with AVX2, which about doubles the hashing. The product's functions were assigned to the model's steps by reading, so the rows are approximate.

|instructions of a `SET`, 16 deep|model|now|times the model|d1a272ec|
|---|---|---|---|---|
|copying and verifying pages|1,000|2,800|2.8||
|the delta and its new checksums|1,650|4,300|2.6||
|hashing, logging and sending it|390|1,700|4.4||
|adding it, at the owner|970|1,900|2.0||
|all else at the owner|2,050|15,200|7.4||
|**the owner**|6,060|25,910|4.3|32,383|
|**each parity**|1,650|4,765|2.9|7,750|

The profile is flat: no line of these functions has a tenth of its function. What is left is bounds checks, the three kinds of region behind each slice, three passes over a delta's extents at a parity, and waiting for memory.
The next steps would be one kernel that saves, moves the cursor and adds for a whole delta, as the model's does, and a table of a delta's extents that is made once.

## Kills at real sizes

Six nodes at 4+2 with 150,000 keys ran under pipelined writes. Release 0.1.0 was frozen in the middle of a change, killed, and replaced by this build. All nodes were then killed together 40 times, of which about 29 were under load, with one node frozen first until its log showed a delta half added. No lane was removed or rebuilt.
A second run made 45 such kills at random moments, two of them within a delta. It had no wrong answer, and a scrub found every page sound.
