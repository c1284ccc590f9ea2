# 072 The price of a large collection

Subject: clients. State: current.

Small leaves keep a change's delta small.

**Problem.** [071](071-one-tree-for-three-types.md) chose the structure. This entry has what it costs, and how it was tuned. Lane figures come from
`cargo run --release -p stripewell-keyspace --example collections`, and those of clusters from `cargo xtask measure collections`.

## The size of a leaf

100,000 members of 100 B. Ratios are the lane's length over the raw bytes, when loaded and then after churn with half removed. They do not depend on the machine.

| most bytes in a leaf | hash | sorted set, whole scores | sorted set, fractions | delta of adding or removing a field |
|---|---|---|---|---|
| 512 | 1.196, 1.220 | 1.259, 1.303 | 1.325, 1.373 | 478 B |
| **1,024** | 1.144, 1.158 | 1.210, 1.253 | 1.278, 1.323 | 667 B |
| 2,048 | 1.121, 1.130 | 1.191, 1.223 | 1.257, 1.292 | 1,135 B |
| 1,024, with names in both trees | | 2.206, 2.255 | 2.213, 2.253 | |

Doubling the leaf wins 2% of memory for 70% more bytes to every parity, and as much again in compaction. Changing a value for one of the same length sends only that value, at any size.

Scores lose their trailing zeros in both trees. That is the whole difference between the two kinds of sorted set: a whole number under a million takes 4 bytes twice, and a fraction 8 twice.

**The budget was too generous.** The plan allowed the processes and uneven lanes a few hundredths. On eight nodes with state directories and 2 GB of members they took about 0.1, so a hash came to
1.63x and a sorted set with whole scores to 1.70x, which misses. Leaves of 2,048 B should win 0.03 of that, but would add to the CPU time of sorted sets, which misses its goal too. Not storing each name's
hash would win 4 B a member, for hashing several names at every search. [074](074-sorted-sets-under-the-promise.md) later did both.

## CPU time

The first branches were runs of pairs, like the leaves, and were searched from the start (`365ed2d`). On a machine at a load average of about 100, with 16 requests in flight, a change
among a million members then took 3.4 to 5.9 times one among ten. The changes since:

| | effect |
|---|---|
| Branches have slots of one size, and are bisected. They grew from 1,024 to 1,536 B. | A change to a hash touches 6.9 pages, where it touched 7.7. |
| A leaf's entries are counted once for each change, and not three times. | Counting was 5% of a profile. |
| A byte of each cache line of a node is loaded before the node is searched. | Side by side on the loaded machine: a look-up in a hash fell from 1,330 to 956 ns, ten of a sorted set by rank from 22 to 10 µs, and a change of score from 12.6 to 11.3 µs. |

The guess was that searching was the cost. A profile of `ZADD` is flat instead, and its largest item, at 18%, is the checksums of the pages that a write touches. A change of score rewrites 11 to 13
pages: two leaves by weight, one by name, and a count in each branch above them. Leaving the counts out of the tree by name would save two or three pages of an insertion, but sampling would then be biased.

[performance.md](records/performance.md#large-collections) has the figures from a quiet machine, which were taken before the last of those changes.

## Small hashes

Instructions for a request on a hash of ten fields, without the stripe, before and after `365ed2d`. Every request gained about 50, `PING` too.

| | `GET` | `HGET` | `HSET` | `HGETALL` | `HMGET` of 3 | `HSET` of 3 |
|---|---|---|---|---|---|---|
| before | 2,874 | 3,328 | 4,950 | 8,157 | 6,307 | 9,043 |
| after | 2,918 | 3,339 | 5,028 | 7,760 | 4,713 | 13,353 |

The last one decoded and encoded every field. Copying the unchanged ones took 3,300 off again, which leaves it about a tenth slower than it was.
