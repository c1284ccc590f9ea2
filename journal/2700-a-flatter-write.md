# 2700 A flatter write

Subject: speed. State: open.

The one write path was rebuilt, and a pipelined `SET` gained a tenth where a sixth was expected.

## What was expected

This was written before any of it was built. [951](951-the-owners-path-step-by-step.md) gives a price of 0.21 ns for each instruction that the product runs beyond the model's, and a `SET` takes about 12 µs on its three nodes.
So a sixth needs about 9,500 of its 31,800 instructions to go. About 6,000 are in vector loops, which take little time and stay.

|scalar instructions of a `SET`, 16 deep|before|expected|
|---|---|---|
|the transaction|5,200|2,300|
|index, record and free map|3,900|2,400|
|logging and adding the delta, at the owner|1,900|1,100|
|sending it, acknowledgements and replies|2,200|1,600|
|prefetching|1,500|1,000|
|parsing and dispatch|4,700|3,500|
|both parities|6,600|4,300|
|**all**|**26,000**|**16,200**|

That would be 2.05 µs, or 17%.

## What it gained

Requests a CPU second, new over old, from alternating rounds on a quiet machine with 32 cores of Zen 3. Both are plain release builds.
The old one is `70ce9f98`. All nodes have state directories, at 6+2, and requests are 16 deep unless it says otherwise.

|load|gain|µs before|µs after|
|---|---|---|---|
|`SET`, nodes of 220 MB, two pairs of clusters|1.16 and 1.17 by the rounds' ratios, 1.13 and 1.10 by their medians|13.2|11.7 and 12.0|
|`SET`, nodes of 1.7 GB|1.10|9.2|8.5|
|`SET` of a new size|1.08|16.6|15.5|
|`SET`, not pipelined|1.02|28.3|27.2|
|77% reads, nodes of 220 MB|1.11 and 1.13|4.2 and 4.3|4.1 and 3.8|
|77% reads, nodes of 1.7 GB|1.02|3.5|3.7|
|`HSET`|1.07|11.9|11.2|
|`HINCRBY`|1.04|8.3|7.9|
|a script|1.04|19.0|18.4|

That is **less than the sixth** that a rebuild was to gain. It is kept because it is no second path and no new format, and has one data structure fewer.
Valkey took 3.0 µs for the `SET`, so the node has a quarter of its rate. The first row includes [2701](2701-room-to-retract-was-taken-for-waste.md).

The steps were too small to time one by one, so these are the instructions that each took from a `SET`. The owner began with 23,100 and each parity with 4,360, and they end near 20,600 and 4,100.

|change|at the owner|
|---|---|
|One table of slots finds a transaction's copies, in place of an index of runs. A record is written in one piece, and a page is copied and hashed in one pass. A delta is sent from where it lies.|−1,100|
|A page's size is a constant, a delta's room is taken first, and it is logged and added in one run. Short hashes are taken from registers.|about −1,200, and −290 at each parity|
|The free map changes in steps that share one look-up.|nothing|
|Lanes are found by their number, with no hash.|−150|

## Wrong guesses

- **Compiled code has about twice the instructions that were guessed for it**, in spills and checks of bounds. Logging a delta is 700 instructions of bookkeeping before it touches a byte.
- **The first fused loop for short blocks was worse**: 2,860 instructions against 1,630. It built arrays with `array::from_fn`, which was not inlined and went byte by byte. Whole words mended that.
- **No function is large any more.** On a node of 1.7 GB the kernel has 30% of the owner's time, copies 7%, the free map 5.5%, hashing 5.3% and the search for a key 5.1%.

## Not built

|idea|why not|
|---|---|
|A checksum for each record|A delta is old bytes XOR new ones, so a write into a hole must still verify the hole, or every free must zero it. Verifying nothing at all gave writes 1.01, and reads that hash only a bucket and a record gained 1.08. That does not pay for a new format and its migration.|
|Counters that reach the lane's header lazily|A new format, and an heir would have to count again.|
|One commit for a lane's writes of a turn|A new protocol, and no gain for clients that do not pipeline.|
|One buffer for both parities' links|One or two percent.|

## What is left

Small nodes still fault 0.3 pages for each `SET` when flat out, at owners and parities: their logs give back room that the ledger cannot lend ([063](063-the-last-hundredths-of-memory.md)). That is the price of the bound on memory, and probably much of why they are slower than large nodes.
A node's logs in one file would share that room. It would be a new format of the state directory.
