# 027 A chart of free bytes, outside the lane

Subject: memory. State: current.

Keep the map of free bytes outside the lane, where it costs no deltas.

**Problem.** A rewrite at a new size cost 18 µs of CPU, 16 deep, and one at the same size 11.6. The difference was the
heap's own bookkeeping. Its free lists were threaded through the holes, so taking one hole and leaving another wrote a few
bytes in each of two or three more cold pages. The owner checked each such page whole, and each parity took two cache misses for it.

The design said that whatever is needed to serve is in the lane. We had read that as *everything*. But nobody needs to
know where the holes are in order to serve: there is always the top.

| option | verdict |
|---|---|
| Size classes with a stack each, and no merging | Not built. 3% steps make 170 classes, so a lane of 3,500 keys has 20 in each, and by arithmetic their spare blocks come to tens of per cent. |
| Marks on the holes in the lane, and only the lists outside | Not built. The marks alone are on most of those pages, and a stale list could take a value for a hole. |
| Check only the bytes that a write touches, with an additive checksum | Not built. A write over a flipped bit would then spoil both the page and its decode. |
| Lists in the lane (`2b78a88`) | The old way. |
| **No trace of holes in the lane; the owner keeps a chart** | Chosen (`75ab31c`). |

| a rewrite at a new size, 100 B to 4 KB | extents | pages written | worst length over raw, 3,500 keys | the same, 60,000 keys | CPU on three nodes |
|---|---|---|---|---|---|
| lists in the lane | 8.3 | 6.7 | 1.044 | 1.043 | 17.3 µs (16.2-17.5) |
| chart | 3.1 | 4.1 | 1.044 | 1.036 | 14.0 µs (13.3-14.7) |

The first four are from `cargo run --release -p stripewell-keyspace --example workloads`, and the last from six nodes in three
alternating runs. Outside the lane an exact best fit is cheap, which is what tightens the large lane. A degraded write has
fewer pages to decode, too. The price is the chart itself, which is not coded but is resident, and a survey after each takeover.
Most holes are crumbs, so the chart keeps each as two 16-bit edges.

**The survey.** A new owner calls its whole lane *uncharted*. Every block that it frees, or that a background pass finds by way
of the index, is struck off. What is left must be free, and a mistake here would overwrite a live record.

Our first argument was that the scan's cursor shows every key that is there throughout. That holds for keys, but not for the
index's own overflow pieces: a merge and then a split can carry one from a bucket that is still to come into one that has been
passed. So the survey does not rely on its cursor at all. The header counts the bytes in use, the uncharted bytes can only
be *more* than the free ones, and so the survey ends when the two numbers meet, on whichever lap that is.

The chart is part of the transaction, with an undo log. Striking off is undone too, although a block that was seen is live either way:
a flipped bit may have given it a false length, and the page is checked only when the write begins. After a retraction the chart is forgotten.

**Compaction** was the other cost of a small lane, so we looked for a better policy. Mean length over raw, and bytes moved for
each byte written, under uniform rewrites of 3,500 keys:

| the top moves above, and holes are widened above | length | moved |
|---|---|---|
| **1.7% and 2.8% free** | 1.043 | 49% |
| 2.5% and 4% | 1.054 | 29% |
| 3.3% and 5% | 1.062 | 18% |
| never | 1.100 | 0 |
| 2.5% and 4%, and no allocation in the top 5% | 1.055 | 30% |
| 2.5% and 4%, and no fit that leaves 40 to 140 B | 1.055 | 38% |

Neither trick beat the plain curve on the mix, though the second did on values of 100 to 300 B. On a real cluster, in one run each, 2.8% and 3.6%
saved 4% of a write's CPU and cost 0.008x at the peak; 3.6% and 4.5% saved 14% and cost 0.017x. Going the other way, to 2.2% with more steps in flight, won 0.004x for a quarter more CPU. Memory has no slack, so the
thresholds stay. One thing did change: a node no longer compacts while its holes come to under 4 MB in all. That matters only to lanes of under 3 MB, whose
length never settles, and where the process outweighs the holes.
