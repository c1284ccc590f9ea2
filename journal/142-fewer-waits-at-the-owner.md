# 142 Fewer waits at the owner

Subject: speed. State: current.

Direct reads that hold their reply, spare room that throttles nobody, and a free map with fewer cache misses. How to measure one per cent.

**Problem.** After [123](123-the-last-fifth-of-a-set.md) a `SET` still cost its owner 25,600 instructions at 16 deep, and the store did 0.67 of Redis's operations a CPU second.
We looked again for whole steps to remove, this time in a profile of the real load in Kestrel's shape, with call stacks. The machine has no counters of cache misses, so each hot instruction was read by hand.

## How to see one per cent

Two clusters of one program differed by up to 15% for their whole lives, even when loaded at the same time on the same cores. Each has its own hash seed, hot lanes and physical memory.
That first made one change look like 15%, twice, when it was 2%. Two methods did resolve small gains on a busy machine:

- **A switch inside one cluster.** Every node chose the variant from the wall clock, every 70 ms, and logged its CPU time and requests. Three variants for 50 s gave a standard error of 0.7%.
- **Shares of one profile**, scaled by a function that the change does not touch.

## What was tried

Shares are of all the servers' CPU time, in the usual mix at 16 deep. Gains are in operations a CPU second, with their standard errors. [143](143-the-owners-budget.md) has the outcome.

| guess | what we found | decision |
|---|---|---|
| Reads are all direct | A quarter were not. Under Zipf traffic their key had an unsaved write, so they ran again as a transaction, which found the same value and held the reply. | **A direct read holds its own reply**, unless it should look back: 1.018 ± 0.007. |
| The ledger's bookkeeping | Its arithmetic is free, but its limit was not. The spare room of 64 pipelining clients made memory *short*. Pipelines were cut into pieces of 6 to 9 KB, which was 13% more sends, and buffers were freed and grown again for each. | **Spare room may borrow a quarter of what the node has unused.** What buffers hold is limited as before. With no limit at all, the gain was 1.022 ± 0.007. |
| | Freeing each buffer as it drains, instead | 0.971 ± 0.013: the allocator gives its pages back at once. No. |
| The free map | 6.1%, for 2,100 instructions: about nine cache misses in a row. A lane lists only 500 holes with 14,000 keys, and 1,500 with 250,000. | **A sorted set of two levels** in place of the B-tree, and **a chunk's edges in one cache line**: 3.9%. |
| | The chosen hole's pages were fetched only after all that. | **They are prefetched with its edges.** The free map and the write together went from 12.0% to 9.7% by the row above, and to 9.2% by this. |
| A lane's header is always in the cache | Not with 23 to 64 lanes a node, and a megabyte of replies in each turn. | **It is prefetched first**: look-ups went from 6.3% to 5.6%. |
| | The same for the directory, and for all of the first page before a write | 0.988 ± 0.007. No. |
| Replies are copied into cold buffers | They are, and the wait shows at the next load that cannot be forwarded from a store. Prefetching 3 KB ahead of the tail gave 0.992 ± 0.007. | No. |
| Prefetch each value one request ahead, rather than all at once | 0.998 ± 0.016, and two ahead 0.986 ± 0.015 | No. |
| Prefetch into the second-level cache only | 0.899 ± 0.018 | No. |
| Overwrite in place whenever the new record fits | It spares the search, and with its end kept, the index too: 3.6 pages for 4.1. But it uses up large holes. Under uniform rewrites, compaction went from 14% of all deltas to 53% or 55%, and to 44% if only records under a quarter of their room stay. | No. |
| A checksum that is updated from the delta | A write hashes 9.3 pages, but the four after it are hot, and cost 0.5%. The five before it are the check, which must read them whole ([027](027-a-chart-outside-the-lane.md)). | Not built. |
| The undo log's copy and hash | 0.5% at the owner | Left. |
| Sweeps for expired keys, or attempts to compress noise, in each write | Neither is in the profile. | |
| Compaction, which the guard does not count | 1.4% | Left. |
| A small read reads no clock | One that looked back did. Its second run counted as a second command, which took a system call: 0.4%, unpipelined. | **A rerun forgets the commands that were rolled back.** |
| A path of its own for a plain `SET` | The layers between the parser and the keyspace take about 1,700 instructions, or 2%. | Not built. |

The sorted set moves a vector of blocks when one splits. For a million listed holes, as just after half of a large lane is deleted, that is about half a megabyte once in 32 changes.
An inline chunk takes 64 bytes for each 32 KiB of a lane, where an empty one took 24 and a usual one about 100.

## Wrong guesses

- That instructions would tell. The guard's count for a `SET` fell by 2.6%, while the free map and the write lost nearly a quarter of their time.
- That a flat profile has nothing to remove. It is flat by function. Three of the gains above were visible only with call stacks, on a load with hot keys and many connections, which the guard has not.
