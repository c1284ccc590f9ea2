# 3650 The slowest source paced the rebuild

Subject: rebuilding. State: replaced by 4801.

A node whose clients needed room sent its pages at the floor of five minutes, and every gather that read from it waited. Such a node now aims for one minute, and gathers pass over a source that keeps them waiting.

## The problem

On separate machines a dead server of 12 GiB took [252 s](3200-one-pod-beside-valkey.md), where its bytes allow 42. That is close to the floor's 300 s, so something was holding the repair at its floor. The suspect was the heirs' window, which might read jitter as a queue.

## The rig

This machine's kernel has no `netem`, and [a bucket pushes back on TCP](3151-cold-reads-in-rounds.md#on-one-machine) as no tunnel does. So [a small program](studies/3650-tunnels.c) carries the packets of twelve namespaces through TUN devices.
Each host's tunnel takes 100 µs a packet and 40 MB/s, queues for up to a second, and stops for 12% of the time. Three *robbed* ones stop for 45%, in stops of 15 ms. An echo takes 8 ms at the median.
Each host has one node, 0.17 GB and 2,000 requests a second under one Zipf law. The first run took 6.5 times as long as its bytes allow, as the real machines had.

## What paces it

Each heir printed its window every two seconds.

- **The window was not the limit.** It learnt the robbed hosts' delay within 6 s, and then stayed at 500 to 1,000 pages.
- **Rounds took up to 6 s, while the worst ping took 0.3 s.** So the requests were waiting at their sources.
- **Two of the robbed hosts needed room for their clients in every tick.** A source then sends an eighth of what it did, down to the floor. That never gave their clients room, since they had had none before the death either.
- **Gathers went on choosing such a source.** They passed over only one that answers pings late, and a rate limit delays no ping.

On real machines the same state has a second cause. Under one Zipf law, the node of each of the hottest keys needs room for minutes on end.

## The options

The machine's load was 120 on 32 cores, and two runs went at a time. Runs with the same letter were made together, and only those can be compared. The victims held different amounts.

|pair|change|rebuilt|MB/s|read p50 / p99 (ms)|good within 2 s|`OVERLOADED`|
|---|---|---|---|---|---|---|
|a|none|0.29 GB in 42 s|6.9|93 / 1132|94.5%|56k|
|a|both of the following|0.35 GB in 30 s|11.6|91 / 1099|99.1%|8k|
|b|a source keeps to 30 s|0.22 GB in 34 s|6.5|234 / 1963|90.9%|66k|
|b|a source that keeps a gather waiting is passed over|0.25 GB in 54 s|4.6|61 / 1720|89.7%|158k|
|c|none|0.23 GB, unfinished at 70 s|3.3|33 / 1418|88.1%|203k|
|c|both|0.27 GB in 33 s|8.1|100 / 1191|95.1%|41k|

Together they rebuild 1.7 and 2.5 times as fast. The median read can be three times slower meanwhile, and the p99 is no worse. **What each gains alone is not known well**: pair b had no baseline beside it, and its calm was four times slower than the others'.
It suggests that the rate gives more than the choice does. With three robbed hosts among eleven, most stripes have two, and six of seven can leave out only one. Four runs at once starved the rig itself, and were thrown away.

[Six deaths on real machines](3651-a-pod-of-24-servers.md#six-deaths-at-half-the-load) could not tell the rules apart, since their tunnels were full.

|further option|verdict|
|---|---|
|A floor of one minute|Not chosen. A floor may add 50 ms of queue, and a real server on links of 1 Gbit/s would pay that for all of its rebuild. An aim gives way to a queue on most paths.|
|**An aim of one minute while clients need room, at sources and heirs alike**|Chosen. It is half of the usual aim, so the repair still makes room. It also frees an heir with a hot key, which stayed at its floor on real machines.|
|Give no lane to an overloaded heir|Not built. A hot node is often calm until the death, and `Placement` already prefers the heirs with the fewest lanes to rebuild.|
|Ask again when a gather has waited long|Not built. It costs k times the batch, and the charge for waiting makes the case rare.|
|A larger table of recent writes, so that fewer late copies disagree|Not built. Real sources sent 6.2 to 6.6 bytes for each rebuilt one, so a tenth at most is to be had.|

With 12 GiB a server and a quarter of the load, [one death took 87 s against 129](3651-a-pod-of-24-servers.md#12-gib-a-server), and two deaths took as long as before. Each was run once. The aim of one minute was not run on the rig.

**What it costs.** An overloaded node gives a rebuild up to five times as much as before, for a fifth of the time. On a quiet network no node needs room and no gather waits for a tick, so neither change does anything for [the misses at 3 GB](3154-rebuilds-at-a-real-size.md#what-stands-in-the-way).

**Wrong guess.** That the pacer read jitter as a queue. [The aim](3152-an-aim-above-the-floor.md) had mended that, and showed no gain because of this.

**Tests.** `a_source_that_keeps_a_gather_waiting_is_passed_over`, `while_clients_need_room_a_repair_aims_at_half_its_pace_or_a_multiple_of_their_decodes`.
