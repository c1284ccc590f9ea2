# Memory and speed

> This is a record, as it stood at `75b45f2`. [docs/benchmarks.md](../../docs/benchmarks.md) has the present figures, and the tables in [results/](../results) may have been measured again since.

Stripewell holds data in under half the memory of the Redis that is as safe, with two replicas and `WAIT 2`, for two thirds of its CPU. It **misses its goal of a plain
cache's CPU** by far: it takes 1.4 to 2.4 times that of a Redis that protects nothing. It also misses its goals for latency, and several for memory.

```sh
cargo xtask measure memory speed server --baseline --profile-guided      # writes docs/results/
```

That measures beside Debian's Redis, Valkey 9 and commit `bcef162`. In its tables, *Stripewell* is a plain `cargo build --release`, and
*profile-guided* is [what a release ships](../091-profile-guided-releases.md). Every other figure in these documents is of a plain build.

Contenders take turns on the same cores, and every answer is checked. The baseline is `bcef162`, which has no state directories, compression or large collections.
The charts show every run. These are virtual machines, whose speed wanders: trust the ratios, not the sizes.

## Memory

The resident size of every process, over the bytes of live keys and values, with 2 GB raw on eight nodes and no state directories. [The table](../results/memory.md) is of plain
builds of `b17d89a` and `6d3b2b5`, with three runs of the first row and one of each other.

![Memory](../results/memory.svg)

**Every row is worse than the baseline**, by 0.01x to 0.07x, and four miss their goals. The rest are met.

| | goal | result | baseline | Redis | Valkey |
|---|---|---|---|---|---|
| loaded, at 4+2 | 1.60x | **1.65x** (1.64–1.65) | 1.60x | 1.24x | 1.19x |
| loaded, at 6+2 | 1.45x | **1.47x** | 1.42x | | |
| peak of 22,000 rewrites a second a node, at 4+2 | 1.65x | **1.73x** | 1.66x | | |
| peak of rewrites flat out, at 4+2 | 1.65x | **1.75x** | 1.67x | 1.30x | 1.24x |
| values of 100 B with expiry, at 6+2 | 1.65x | 1.61x | 1.57x | 2.16x | 1.89x |
| 20 s after half is deleted, at 4+2 | 1.70x | 1.64x | 1.62x | 2.25x | 2.33x |

**The two peaks are over the promised 1.7x.** They were measured with four clusters sharing the machine. Beside builds and tests, the steady peak was **1.96x to 2.11x** in three runs, which is not explained.
[journal/063](../063-the-last-hundredths-of-memory.md) takes the growth apart. It is smaller with more data:
0.03x with 4 GB, state directories included. An earlier commit's peak of 1.67x flat out was made of:

| of the raw data | |
|---|---|
| records, with their lengths and expiries | 1.008 |
| index and checksums | 0.012 |
| holes | 0.034 |
| parity, which follows the longest of four lanes | 0.538 |
| the program, resident in each of ten processes | 0.03 |
| the nodes' heaps: deltas in flight, and free maps | 0.04 |

The last two are this large only because the cluster is small, as is some of the rest ([journal/025](../025-the-last-tenth-of-memory.md),
[037](../037-the-programs-own-pages.md)). Compacting harder won 0.004 for a quarter more CPU a write, and was not kept.
4+2 has little to spare, so a real cluster's default is 6+2.

## Compression

```sh
cargo xtask measure compression --runs 1      # about 10 minutes; installs real records with npm
```

Eight nodes at 6+2 hold 2 GB raw, and every key is written three times. [The table](../results/compression.md) has only one or two runs of each. Two runs for CPU differed by up to 0.12.
[compression.md](../../docs/limits.md#compression) says what is compressed.

| values | memory over raw data | goal | with `tight` | CPU over `none`: unpipelined, 16 deep | goal |
|---|---|---|---|---|---|
| JSON inventories and sessions of 1 KB, with random ids and tokens | 0.57x | 0.65x: met | 0.56x | 1.14x, 1.27x | 1.1x, 1.25x: **both missed** |
| those, MessagePack, protobuf and bare tokens | 0.73x | 0.9x: met | 0.73x | 1.15x, 1.19x | the same: **missed** unpipelined |
| real records of three games | 0.55x | | 0.48x | | |
| incompressible | 1.47x | as with `none`, 1.47x: met | | 1.02x, 1.01x | 1.03x: met |

After every field was renamed and every key rewritten, memory came back to 1.07 times what it had been, within the goal of a tenth. `tight` took 1.21x and 1.72x the CPU on the JSON, for next to no gain there.
About 0.08x of each figure for memory is the processes themselves, which a large cluster would not notice. The first two rows are generated, by `stripewell bench --values json`
and `--values mixed`. The real records are 13,700 items, abilities and species from the npm packages `@wfcd/items`, `dotaconstants` and `@pkmn/dex`, all under the MIT licence.
They repeat to make up 2 GB, but are 300 times the size of a dictionary. They are not players' records, and **your figure depends on your encoding**: dense protobuf shrinks by only
a third, and gzipped or encrypted values not at all. `stripewell estimate` measures it.

### Wider codes

Fourteen nodes hold 4 GB raw, freshly loaded, and one is killed with no other load. One run each, on one machine.

| code | memory: incompressible | JSON | until protected again: incompressible | JSON | hosts, to repair two losses |
|---|---|---|---|---|---|
| 6+2 | 1.45x | 0.54x | 0.44 s | 0.28 s | 10 |
| 8+2 | 1.36x | 0.51x | 0.49 s | 0.28 s | 12 |
| 10+2 | 1.31x | 0.49x | 0.62 s | 0.34 s | 14 |

8+2 saves 6% of the memory, and 10+2 a tenth. A rebuild reads k times what was lost, so where the network is its limit, expect it to take a third longer at 8+2, and two thirds
longer at 10+2. A wider stripe is also more likely to include any three hosts that fail together. Choose 8+2 for full pods of 24 hosts when memory is what you pay for, 10+2 only with
a fast network too, and otherwise 6+2.

## Speed

[The table](../results/speed.md).

![Speed](../results/speed.svg)

These are of `b17d89a`, with state directories, keys that expire and incompressible values: medians of three runs, with the least and the greatest.

| operations a CPU second | plain | profile-guided | `bcef162` | Redis 7.0 | Valkey 9.1 |
|---|---|---|---|---|---|
| 8 nodes at 4+2, unpipelined | 30.6k (30.2–34.2) | 33.4k (32.2–37.1) | 34.0k (33.1–34.3) | 41.6k (40.9–42.2) | 41.1k (40.2–45.5) |
| 16 deep | 137k (135–140) | 150k (141–161) | 164k (140–170) | 251k (246–255) | 281k (275–284) |
| 24 nodes at 6+2, unpipelined | 21.5k (20.6–21.7) | 23.7k (23.5–23.9) | 22.7k (21.3–22.8) | 43.4k (40.2–47.7) | 45.5k (44.4–46.8) |
| 16 deep | 92.7k (91.7–95.4) | 100k (99.2–103) | 90.0k (87.1–92.0) | 221k (205–226) | 255k (231–269) |

Each result below is of the plain build, with the profile-guided one's in brackets. The 24 nodes share 16 cores, so their latencies are mostly waits for a core, as are Redis's.

| measure | goal | 8 nodes | 24 nodes | |
|---|---|---|---|---|
| operations a CPU second over Redis's, unpipelined | 1.0 | 0.74 (0.80) | 0.50 (0.55) | **missed** |
| the same, 16 deep | 1.0 | 0.54 (0.59) | 0.42 (0.45) | **missed** |
| over `bcef162`'s, unpipelined | 1.35 | 0.90 (0.98) | 0.95 (1.04) | **missed** |
| the same, 16 deep | 1.8 | 0.84 (0.91) | 1.03 (1.12) | **missed** |
| read p99 over Redis's, at Kestrel's load a node | 1.0 | 1.58 (1.02) | 2.25 (1.76) | **missed** |
| write p99 over Redis's | 2.5 | 5.3 (3.4) | 3.7 (2.8) | **missed** |
| read p99 over `bcef162`'s | 1.0 | 1.69 (1.09) | 0.89 (0.70) | **missed** at 8 nodes |
| write p99 over `bcef162`'s | 1.0 | 1.46 (0.94) | 0.92 (0.70) | **missed** at 8 nodes by the plain build |
| other keys' p99 beside a hot key, over calm | 2 | 2.4; `bcef162` 1.4 | 3.3; `bcef162` 1.2 | **missed** |
| memory over `bcef162`'s, with 0.5 GB raw a node | 1.0 | 1.02 | 1.02 | **missed** |
| time to protection over `bcef162`'s | 1.0 | 0.53 | 0.78 | met |

So **with state directories, Stripewell is slower at 8 nodes than `bcef162` is without**, and about level at 24. Latencies vary widely: the plain build's read p99 at 8 nodes
ran from 315 to 545 µs, and the baseline's from 252 to 434.

The pauses were last measured at `939ce34`, without state directories. p99.9 was then 2.4 ms while the index grew, 3.0 ms while a million keys expired,
and 4.3 to 5.8 ms in compaction, against a goal of 5 ms.

### A whole server

The most requests a second within a p99 of 1 ms for reads and 2 ms for writes, with a core for each node or master. [The table](../results/server.md) is of a plain build of `6d3b2b5`.

| nodes | Stripewell | `bcef162` | Redis 7.0 | Valkey 9.1 |
|---|---|---|---|---|
| 4 at 2+2, one run | 145k | 160k | 235k | 285k |
| 8 at 6+2, three runs | 230k (195–240) | 240k (235–260) | 410k (320–440) | 430k (430–450) |

At `b17d89a`, one run each with 8 nodes gave 210k for the plain build, 280k for the profile-guided one, 260k for `bcef162`, 400k for Redis and 460k for Valkey.
One run with 16 nodes gave only 230k, on 10.5 busy cores. It has no figure of Redis's beside it, so it does not show whether the limit is Stripewell's or the machine's.

### Why

[journal/062](../062-the-budget-after-the-changes.md) has the present budget, and the rest of this section is of earlier commits.
Reads alone take less CPU than Redis's: 0.83x 16 deep, and 0.88x unpipelined. The cost is in writes, each of which is work on three
nodes, and sends its value over TCP twice more.

| share of a node's CPU | unpipelined | 16 deep |
|---|---|---|
| the kernel, mostly TCP and waking clients | 73% | 36% |
| waiting for buckets, records and parity pages, in prefetches | 3% | 7% |
| checksums of pages and frames | 1% | 5% |
| copying, and the rest of the C library | 3% | 6% |
| all else, with no source file over 2.1% | 20% | 46% |

Without pipelining, the kernel's part alone is about what Redis takes in all. What was tried, with its numbers:

| tried | result | journal |
|---|---|---|
| free lists outside the lane | kept: 3 extents a write instead of 8, and a fifth less CPU | [027](../027-a-chart-outside-the-lane.md) |
| prefetching in batches; huge pages in large lanes | kept: a few per cent, and 7% to 9% | [028](../028-waiting-for-memory.md) |
| four ways of coalescing deltas | one kept, for about 4% | [029](../029-when-to-send.md) |
| pacing maintenance by time, and giving pages back little by little | kept: shorter tails | [036](../036-whose-pauses.md) |
| batched replies; reads that look back | kept; most reads no longer wait for a write | [024](../024-what-a-write-costs.md) |
| io_uring, in two forms | a tenth of the system calls, and no less CPU | [022](../022-epoll-against-io-uring.md) |
| a chain through the parities | no gain, and a loss when pipelined | [023](../023-a-chain-and-the-number-of-peers.md) |
| 7 peers against 23 | 17% to 30% fewer operations with 23 | [023](../023-a-chain-and-the-number-of-peers.md) |
| other page sizes; fat LTO | no gain | [024](../024-what-a-write-costs.md), [037](../037-the-programs-own-pages.md) |
| fewer lanes | a sixth more operations, for a cluster that cannot grow eightfold | [the table](../results/lanes.md) |

[journal/050](../050-where-the-cpu-goes.md) measures a lower bound for a write, and what further prototypes gained.

## Large collections

```sh
cargo xtask measure collections      # eight nodes at 6+2
```

The CPU time of every process for one change among a million members, over that for one among ten. The goal is at most 3 times. Ten clients change one key, and members take 100 B.
One run on a quiet machine, at `eafd1ba`:

| | one request in flight a client | 16 in flight |
|---|---|---|
| hash: a value changes | 1.46 | 2.01 |
| hash: a field is added or removed | 1.23 | 2.44 |
| set: a member is added or removed | 1.56 | 2.48 |
| sorted set: a score changes | 1.39 | **3.10** |
| sorted set: a member is added or removed | 1.15 | **3.68** |
| the same two, with members of 16 B and 1,000 distinct scores | 1.32, 1.18 | **3.36**, 2.52 |

So **pipelined changes to a sorted set miss the goal**, since each changes two trees ([journal/072](../072-the-price-of-a-large-collection.md)).
**The table is older than the change that brought sorted sets under 1.7x, which widened that miss.** On a busy machine, adding or removing a member then took 1.6 to 2 times the CPU that it had,
and missed the goal without pipelining too ([journal/074](../074-sorted-sets-under-the-promise.md)).

Resident memory over raw data, with 41 million members of 100 B in 16,384 keys. A score counts as 8 B more. The goal is under 1.7x. One run on a busy machine, at `973c2d54`:

| | loaded, with over 4 GB | after churn, with half removed |
|---|---|---|
| hash | 1.59 | 1.60 |
| sorted set, scores that are fractions | 1.62 | 1.68 |

That run was cut short during the churn, and a script then removed a random half of each key's members. Sets and sorted sets with whole scores were measured only in the lane, where they take
less than hashes and than fractions. With 2 GB, about 0.13 of a figure is the nodes' fixed memory, so a sorted set of fractions has little to spare.

## Nodes that come back

```sh
cargo xtask measure return --runs 1      # 4 GiB a node, and 75 GiB of memory in all; --node-gib changes that
```

Eight nodes at 4+2 each take 21,667 requests a second, 23% of them writes, to keys of Zipf popularity. Every answer is checked, and every
key is read back at the end. Times count from the waking, or from the signal. These are three runs of `c71ee14`, with 4.1 GiB a node,
on a quiet 32-core machine. An outage includes the wait behind a backlog.

| event | goal | first run | second | third | |
|---|---|---|---|---|---|
| a pause of 5 s | protected within 5 s | 0.98 s | 1.3 s | 1.3 s | met |
| | under 2% of a rebuild's traffic: the replays | 0.48% | 0.53% | 0.53% | |
| | and the rebuild that was abandoned | 16% | 24% | 24% | **missed**, in all |
| | the longest outage of any key | 1.5 s | 1.1 s | 1.2 s | **over** a failover's 1 s |
| `kill -9` and a restart | protected within 5 s | 0.50 s | 0.59 s | 0.53 s | met |
| | under 2% of a rebuild's traffic: the replays | 0.01% | 0.02% | 0.03% | |
| | and the rebuild that was abandoned | 1.2% | 1.3% | 0.69% | met, in all |
| | the longest outage of any key | 0.84 s | 0.78 s | 0.37 s | |
| every node killed at once | serving within 2 s of the last start | 1.3 s | 1.0 s | 1.2 s | met |
| | the longest outage of any key | 3.0 s | 2.5 s | 2.6 s | |
| a rolling restart | under 5 s a node | 0.93 s | 1.2 s | 0.86 s | met |
| | no key out for over 0.3 s | 1.5 s | 1.7 s | 1.1 s | **missed**; a stopped node [now resumes](#failures-and-slow-nodes) |
| all of those | nothing lost, and no wrong answer | none | none | none | met |
| a death, for comparison | protected after | 29 s | 27 s | 21 s | |
| | a whole rebuild's traffic | 16.6 GiB | 16.5 GiB | 16.6 GiB | |
| | the longest outage of any key | 1.7 s | 0.71 s | 0.80 s | **over** a failover's 1 s, once |

The rebuild starts at once, in case the node is dead, so a pause costs some of a rebuild's traffic as well as its replays.
[scale.md](scale.md#a-death-at-a-real-size) has the pause and the restart on separate machines, with 20 GiB a node.
Every lane was back within 0.05 s of protection. The outages are longer than those of small nodes without state directories
([journal/047](../047-the-layout.md#what-the-changes-since-cost)), and the cause has not been found. On an overloaded machine, an earlier
commit once took 20 s to catch up after the pause.

One later run, of a plain build of `6d3b2b5`, also lost nothing and gave no wrong answer:

| event | time | the longest outage of any key | replays, and the abandoned rebuild | |
|---|---|---|---|---|
| a pause of 5 s | protected in 0.45 s | 0.61 s | 0.48% and 66% | traffic **missed**: a quicker rebuild gets further |
| `kill -9` and a restart | protected in 0.39 s | 0.65 s | 0.01% and 0.65% | met |
| every node killed at once | serving in 1.4 s | 2.8 s | | met |
| a rolling restart | 0.16 s a node | 0.38 s | | the outage **missed** |
| a death | protected in 15 s | 3.6 s | | far **over** a failover's 1 s |

The price of `--state-dir`, in the same build:

| | goal | result | |
|---|---|---|---|
| memory, at 4 GiB a node; one run | under 0.01x | 0.005x | met |
| CPU at Kestrel's load, in that run | under 5% | 0.4% | met |
| CPU flat out, unpipelined, with 0.5 GB in all; three runs | | 5%: 28.3k (28.2–31.1) operations a CPU second against 29.7k (28.8–30.8) | not resolved |
| the same, 16 deep | | 16%: 112k (97–118) against 129k (122–141) | **over** the goal |

A node that is not saturated pays for a slower turn with a larger batch, which hides most of the price. With no spare host, four pauses of 0.8 s kept keys waiting
for 1.2, 1.4, 1.7 and 2.2 s, on an earlier commit and an overloaded machine, with 0.5 GiB a node.

[journal/059](../059-the-price-of-a-state-directory.md) says where the price comes from, and what was tried.

## Failures and slow nodes

```sh
cargo xtask measure failover slow --node-gib 1.5
cargo xtask measure return/events      # the rolling restart
```

Eight nodes at 4+2 hold 1 GB raw each, and take Kestrel's load a node, on one quiet 32-core machine. Each figure is one run. No answer was wrong in any.
The freezes are at `14e7041`. The other rows are older: from before rebuilds became quicker.

| measure | goal | before | now | |
|---|---|---|---|---|
| longest wait of any key after a crash | 0.1 s | 0.26 s | 0.072 s | met |
| after a freeze | 0.3 s | 0.71 s | 0.27 and 0.45 s | **missed** in one run of two |
| evictions in ten calm minutes | none | | | **not measured** on a quiet machine |
| a node is stopped for 200 ms in every 225: time until it is on probation | | never | 1.6 s | |
| write p99 from 3 s to 6 s, and after the rebuild | twice calm | 200 ms | 12 ms, or 9.5 times calm; then 1.6 times | **missed** until the rebuild ends |
| a node has 100 ms of delay: time until it is on probation | | never | 1.1 s | |
| write p99 from 3 s to 6 s, and after the rebuild | twice calm | 200 ms | 7 ms, or 5.8 times calm; then 2.3 times | **missed** |
| longest wait in a rolling restart, with 4 GiB a node | 0.3 s | 1.1 to 1.7 s | 0.42 s | **missed** |

A frozen node is evicted after 0.15 s. The rest of that wait is the heirs' backlog of cold keys, and what is left of a slow node's cost is its rebuild. With a state directory a crash waits 0.1 s more, in case
other nodes have been killed too. [On separate machines with 10 GiB a node](scale.md#slow-nodes-and-the-first-seconds), the goals for waits, for write p99 and for the calm minutes are all **missed**.

On a machine that other work kept at a load average of 130, 200 s at that load evicted nobody, with a read p99 of 0.67 s. Two earlier runs of `slow/calm` there, from before
the rule for saturated pods, did have evictions, and fell so far behind that they failed.
Journal [082](../082-slow-nodes.md), [083](../083-timeouts-that-follow-the-pod.md) and
[084](../084-a-restart-with-no-takeover.md) have the designs.

## TLS

With TLS on every connection, a CPU second did 19% fewer operations without pipelining, and 26% fewer 16 deep, on an earlier commit.
[The table](../results/tls.md), from `cargo xtask measure tls`.
A cluster with a secret and no certificates speaks TLS between its processes alone: [journal 042](../042-a-relay-at-a-dead-nodes-address.md) has that cost.
