# 951 The owner's path, step by step

Subject: speed. State: open. Replaces: 861.

The product takes three times the model's user time because it runs three to four times its instructions; a dozen steps took the pipelined mix from 0.47 of Valkey to 0.56, where 0.8 was wanted.

## The model and the product, side by side

Eight nodes of each took turns on two cores of a shared Zen 5 machine, 16 deep, with a million Zipf keys. Cells are µs of user + kernel time on all nodes.

||`GET`|`SET`|77% reads|instructions of a `SET`|user ns for each|
|---|---|---|---|---|---|
|Valkey 9.1|1.41 + 0.78|2.09 + 0.96|1.87 + 0.84|||
|the model in C|0.45 + 0.65|3.00 + 2.33|1.36 + 1.38|9,400|0.32|
|the product, before|1.45 + 0.79|8.55 + 4.24|4.08 + 2.62|35,500|0.24|

- **Waiting for the lanes' memory is the same in both.** In the mix, prefetching and verifying pages took the model 0.59 µs and the product 0.66.
- **The kernel is nearly the same in the same shape.** Above, an owner had seven peers and the model's two. With 16 nodes both have two, and took 2.2 to 2.3 µs against 2.0, for 0.18 segments a request.
- **The rest is instructions**, and they are spread thin. A `SET` at the owner runs 12,900 *different* instructions, and a `GET` still 3,600. The processor's cache of decoded instructions holds 4,000 on Zen 3, and its second-level cache is turned over by about 25 writes. That is reasoned: these machines have no counters.

## Each step

Two clusters of one program differ by up to 15%. So the variants took turns within one cluster every 50 ms, and each node logged its CPU time and its requests. That switch was not committed.
The cluster had 16 nodes at 6+2 on eight cores of a quiet Zen 3, with state directories and 3.6 million keys. Cells are CPU time with the step left out over that with all steps, in four rounds. A step that a load never meets moved it by up to 3%.

|left out|`GET`|`SET`|77% reads|TLS, 5,000 connections|
|---|---|---|---|---|
|[the short way for reads](950-a-read-with-no-transaction.md)|1.23 (1.20–1.24)|1.01|1.09 (1.06–1.10)|1.03|
|all prefetching of keys|1.06 (1.02–1.07)|1.03 (0.98–1.05)|1.07 (1.05–1.07)||
|prefetching the room for replies|1.00 (0.97–1.02)|1.01|1.01 (0.99–1.04)||
|prefetching connections before they run and are written|0.99|1.00|1.03 (1.02–1.05)|1.02|

On the shared Zen 5, prefetching the room for replies gained 4% of a `GET`. There 3.5% of the samples had lain on one load, behind the stores to a cold buffer.

The other steps were too small to time, so these are their instructions, from callgrind.

|step|`GET`|`SET`|
|---|---|---|
|A batch of 16 keys is located in step, with one look-up of each lane, and whole pages follow three keys ahead. No hole is foreseen.|1,140 to 650|about 2,200 to 950|
|A write takes its delta in the pass that changes its copy, and a record's run grows down from its trailer.||about 900 fewer|
|A run of pages is copied and verified in one call.|130 fewer|60 fewer|
|A page has an unrolled kernel, which swaps only the sum of its lines.|60 fewer|about 400 fewer|
|A hole's two edges move together, and a record is sized once.||about 700 fewer|
|**all at the owner**, with the steps of the commit|**7,977 to 5,009**|**25,946 to 21,956**|

Three more were not measured alone. A search of a packed collection passes over its pairs without decoding them. A read of a large hash compares the names in a leaf, where it hashed about six of them for a bisection.
A busy client also keeps its buffers now. They were freed once a second, and the allocator gave their pages back at once.

## What failed

|tried|result|
|---|---|
|Foreseeing a write's hole, now with its first line fetched in a batch.|Without it, a `SET` took 0.99 of the time and the mix 1.01, on the shared Zen 5. It is removed, by `001de549`.|
|Locating in a batch, for the sake of overlapping the walks of page tables.|No quicker than rolling: 0.85 of the old time for both. The wait moved from the prefetches to the copy. It stayed because it takes half the instructions.|
|Fetching each bucket while the next request is parsed.|2% to 7% slower on a `GET`, in four variants.|
|Ending a turn after 16 or 48 reads, so that a socket is still in the cache when it is written.|13% and 7% *more* CPU with 5,000 connections.|
|Pooling buffers of up to 64 KiB.|Nothing, or 2% worse.|
|Never treating clients' memory as short, as a bound.|At most 1.5%, with TLS at 16 deep.|
|Unrolling the page's kernel.|It rose from 330 instructions to 380, since the compiler put off every addition and spilled the lines. An empty piece of assembly after each line cured that.|

**A wrong guess** was that a `SET` waits for its lane's pages. With no prefetching at all it is 3% slower.

## Where it stands

On the quiet Zen 3, in three rounds beside Valkey 9.1, with the first steps of the commit's side:

||µs of user + kernel time|over Valkey|before|wanted|
|---|---|---|---|---|
|`GET`, 16 deep|1.67 + 1.19|1.10 (1.05–1.15)|0.94|0.9 µs of user time|
|`SET`, 16 deep, on three nodes|10.06 + 3.92|0.32 (0.31–0.34)|0.29|5.8 µs of user time|
|77% reads, 16 deep|4.21 + 2.09|**0.56** (0.56–0.57)|0.47|0.8|
|TLS, 5,000 connections|8.5 + 18.1|**1.28** (1.11–1.32)|1.14, on Zen 5|1.3|
|TLS, 100 connections, 16 deep|6.0 + 3.2|**0.48** (0.45–0.49)|0.60, on Zen 5|0.72|

**All are missed.** A `GET` is 2.6 times the model's user time, and so is a `SET`. With TLS a write is also encrypted for each parity, which Valkey is spared. The last row's two figures are from different machines and shapes, and the old build was not run beside it.

|CPU time over Valkey's, pipelined by a slow client|reads|writes, on three nodes|
|---|---|---|
|strings of 300 B|1.8|`SET` 4.0, `GETEX` 4.5, `INCR` 7.1|
|strings of 500 KB|2.4|4.2 to 5.0|
|hashes of 20 to 400 fields|0.9 to 2.0|2.5 to 4.3|
|sets of 20 to 400|1.5 to 2.6|4.7 to 7.9|
|sorted sets of 20 to 400|1.7 to 2.2|3.6 to 8.3|
|a script of three calls||1.3 to 1.8|
|collections of 5,000 and 500,000, on the shared machine and before the last steps|1.0 to 2.9|2.3 to 5.4|

The goals of 1.2 and 3 are missed. The worst are sets and sorted sets of 400, whose 7 KB are verified and searched whole, and perhaps compressed again. JSON adds about 6,000 instructions to a `GET` and 24,000 to a `SET`, all in the codec, which was not touched.

## The project's own benchmark

This was the first run of every row of `cargo xtask measure plain-cache`: one round, on the quiet machine, with 20 cores for five nodes at 3+2. The limit on open files allowed a crowd of 3,900.
Its ratios are lower than those above. Each node here has four peers instead of two, and the data is smaller. The mix above gave 0.56 (0.50–0.61) again in the same run.

|thousands|now|d1a272ec|Valkey|over Valkey|
|---|---|---|---|---|
|requests a CPU second, 16 deep|150|124|413|0.36|
|the same with TLS|123|108|251|0.49|
|the same for a crowd|38.6|36.5|54.2|0.71|
|the same with TLS|36.1|29.1|34.6|1.04|
|requests a second at the peak|190|183|726|void|
|the same with TLS|192|153|428|void|
|reads of one key|97|73|238|void|
|the same with TLS|70|56|139|void|

**The last four rows set one of our threads against Valkey's four.** The suite asks for I/O threads through the environment, and `up` removed that variable before it started its nodes. The row of busy cores showed it. `up` now passes it on, and one more round gave:

|thousands of requests a second|now|its busy cores|Valkey|its busy cores|over Valkey|
|---|---|---|---|---|---|
|the peak|290|9.7|600|19.3|0.48|
|the same with TLS|281|10.3|365|19.1|0.77|
|reads of one key|313|4.0|177|7.9|1.77|
|the same with TLS|246|4.0|127|9.0|1.94|

The peaks are about half those of [873](873-io-threads.md), and half our cores are idle. There the parities had nodes and cores of their own, while here they share each node's one thread. That is the likely cause, but it was not profiled, and the machine's host was contended in those two runs.

## Next

No function is over a tenth of the time, so local changes will go on gaining a percent each. What is left is in the format and the shape:

- Each `SET` verifies, changes and seals the lane's first page for its counters, and all three holders add two extents for that. That is about 2,000 instructions.
- A `GET` verifies 1.35 pages for a bucket of 84 bytes.
- Running all the writes of a turn together, and then all its reads, would keep each path's code in the cache. A connection's order would have to be kept for each key.
