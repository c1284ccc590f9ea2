# 4850 One pod rebuilds under load

Subject: machines. State: open.

**At half of Kestrel's load, one pod now rebuilds a dead server in 17 to 21 s, where 0.4.0 took 31 to 42, and the limit is 7.** Clients pay only a little less in all, and their slowest reads are slower.

## The questions

They were written before any machine was started. One machine cannot answer them: it has neither the memory for 24 servers of 4 GB, nor links that are short of packets, and its hosts share their cores.

1. With no subscribers, and so with no storm, how long does one pod at half of Kestrel's load take to rebuild a dead server, beside what its bytes, packets and CPU allow? What do the clients pay, from the death until calm?
2. What holds that rebuild back: sources that yield, the heirs' windows, round trips, packets or busy threads?
3. On the same machines, does the new design come within twice the limit, and do the clients pay less?
4. This one was added after the first runs. What can plain TCP carry beside that load, and how far do fixed windows with no yielding get?

## The setting

24 servers had 5 cores, 20 GiB and four nodes each, at 6+2 in 12 racks, under three controllers on etcd. Each held 4.4 GB of raw data. 20 loaders of 3 cores offered 260,000 requests a second under one Zipf law of 0.99, which is half of Kestrel's load for each server.
The machines are virtual, and their processors differ. **One thread on each carries all its packets through a tunnel**, so every figure is slower than on a real network. Release 0.4.0 (b1045864) was built with thin LTO, and every other build without it.

```sh
measure drill ... --connections 16 --memory 12GiB --one-law --channels 0 --patience 15s --ignore-moves --keys 4000000 --rate 10834 \
    --load-for 170s --read-back-for 60s --steps 1x8s,1x15s --faults death:0@150s,death:5+10@100s
```

**How the limits are counted.** Before the cluster starts, all servers stream to each other over plain TCP, and then bounce small packets. The median server carried 313 to 355 MiB/s for about 6 CPU seconds a GB, and 67,000 to 73,000 small packets a second for 24 µs each.
A rebuild sends six bytes for each that it restores, at best spread evenly over the survivors. *By bytes*, it has what clients leave of that rate. *By packets*, it has that rate for the share of time that the clients' packets leave. *By CPU*, it has the idle cores, at plain TCP's cost.
Serving is counted with one packet each way for a request. A request is *late* if it takes over 20 ms. A rebuild ends when `status` says again that any two hosts can fail.

## Where the time goes in 0.4.0

This is the run in which the machines were steadiest. [2850](2850-where-the-time-goes.md#the-table) explains the columns. Shares of time run until nine servers in ten were done.

|phase|result|limit: by bytes, packets, CPU|servers done: half, 90%, last (s)|read, write, echo: p50 / p99 (ms)|late: requests, echoes (%)|cores: nodes, tunnel, other, stolen, disk, idle (%)|loops: computing, kernel, queued, asleep (%)|a server sent: MB/s, packets/s|the last tenth|
|---|---|---|---|---|---|---|---|---|---|
|loading|106 GB in 82 s|40 s by bytes|64, 74, 82|-, 58 / 196, 3.1 / 25||33, 11, 13, 4, 0, 39|24, 12, 14, 50|143, 8.5k|a slower machine, and two that waited for it|
|calm|260k of 260k a second|5.9M, 1.7M, 3.7M||3.5 / 21, 8.3 / 29, 3.2 / 15|1.8, 0.3|14, 14, 18, 6, 0, 48|10, 7, 14, 69|22, 20k|a slower machine, and the hottest key's|
|one death|6.0 GB in 26.3 s|5.0, **6.4**, 3.6 s|20, 25, 26|7.1 / 101, 24 / 177, 5.3 / 34|22, 5.0|21, 16, 19, 5, 0, 40|13, 9, 20, 58|88, 27k|two slower machines, with 15% stolen|
|two more at once|slack after 20 s, and 13.2 GB in 73 s|12, **16**, 9.2 s|53, 72, 73|8.1 / 189, 26 / 348, 5.5 / 40|28, 6.0|21, 16, 19, 4, 0, 40|14, 9, 20, 56|75, 31k|they waited for two hosts on probation|
|reading back|106 GB in 17 s|15 s by bytes|17, 17, 17|13 / 38, -, 7.5 / 30|17, 6.7|24, 12, 12, 3, 0, 48|21, 8, 9, 62|326, 12k||

|three runs on the same machines|one death: protected after (s)|late, refused until calm|two deaths: slack after (s)|stolen: median, worst server (%)|
|---|---|---|---|---|
|0.4.0|72.7|2.93M, 323k|55|6, 16|
|0.4.0, with a line of log a second from each node|26.0|1.44M, 125k|35|3, 26|
|0.4.0, the table's run|26.3|1.65M, 54k|20|4, 16|

**So one death takes 4 to 11 times its limit.** No answer of 143 million under traffic was wrong. The plain runs read back all 96 million keys, and the other one 77% of them in its 10 s.

## What holds it back

- **The tail is one node that yields.** Only one to three of 92 nodes ever did. One is the owner of the hottest key, which gets 13,000 requests a second. It says that it is short of CPU, and refuses a quarter of them, though its loop is only a third busy.
  In the slow run it was a source. From second 30 to 72 every source of its stripes sent about 19 MB/s, which is its aim while it yields, and the rest of the pod had nothing to do. In the traced run it was no source.
- **The heirs' windows hold back the rest.** 80 heirs had windows of 48, 200 and 505 KB (the 10th, 50th and 90th percentiles), which were 86% full. A round took 55 to 69 ms, and half of the rounds were over their target of 19 ms. That made 330 MB/s, a little over the aim of 30 s. Sources were out of tokens at 4% of their ticks.
- **The tunnel's thread is what is scarce.** It was 67% busy in calm, 78% in the rebuild, and 86% after two deaths. A round trip between servers went from 4 ms to 12 and 22. The loops were 24% busy, and the bulk threads took a quarter of a core on each server.
- **A batch had 85 KB**, and the pod sent about 46 more packets for each, with acknowledgements and cold reads. That is 12 KB a packet, where the tunnel allows 60.
- **Hosts have uneven parts.** Two sent nothing, and six sent 2.1 to 2.5 GB, where the mean is 1.64. Heirs' hosts restored 93 to 369 MB, and received six times that.
- Pages that are fetched twice matter little at this size: sources sent 6.3 bytes for each.

## What these machines allow

The limit by packets is too hopeful. In a second cluster, each server streamed plain TCP to six others beside the same load, for 8 s at each rate:

|offered (MB/s a server)|0|70|130|200|all that it can|
|---|---|---|---|---|---|
|carried by the median server||70|120|148|156|
|late requests a second|22k|65k|110k|120k|120k|
|round trip between servers (ms)|5|9|16|22|25|

So **a perfectly even rebuild needs 10.5 s here**, and one whose busiest host sends 2.6 GB needs 17. Even plain TCP makes about 1.1 million requests late while it moves those bytes, and the faster it goes, the fewer.

0.4.0 was then patched never to yield, and to keep a fixed window. Four servers died in turn, so the later rows had busier survivors. One server lost 25% to 46% of its time throughout, and was on probation again and again.

|window, batch (KB)|best rate (MB/s)|protected after (s)|read p99 in the busiest 4 s (ms)|
|---|---|---|---|
|1024, 512|417|23.5|306|
|256, 256|272|45|247|
|512, 512|320|55|396|
|3072, 512|408|57, with a probation's copies|928|

A window of 1 MB reaches the ceiling of about 410 MB/s, and a larger one only adds delay. In every row the first 4 s ran at half the best rate or less. In the last three, heirs on or beside the robbed server went on at 3 to 5 MB/s each for 20 s after the others.

## The new design, step by step

[4801](4801-a-share-of-every-path.md) describes it. Each trial build ran once. A trial that restored more than 6.0 GB also emptied a host that was on probation. These trials read back only for 5 s, and gave no wrong answer.

|trial|one death: GB, seconds|best 4 s (MB/s)|late or refused|read p99 (ms)|two deaths: slack after (s), stripes without|worst server's stolen time (%)|
|---|---|---|---|---|---|---|
|**the second cluster**|||||||
|0.4.0|7.9, 31.0|346, over 8 s|2.3M|210|26, 33|47|
|a share of every path|7.8, 26.2|434|3.1M|688|42|40|
|with larger batches, and a target 1.5 times as long|6.6, 22.6|500|2.5M|489|not in 45|57|
|with larger batches, and hosts reserved for stripes with no slack|10.9, 31.4|442|3.6M|233|43, of which 10 to notice; 69|42|
|the same with the longer target, and no extra queue allowed at single sources|6.0, 32.7|291|3.0M|570|35, 66|42|
|**the third cluster**|||||||
|the build that reserves hosts, again|9.1, 32.0|469|2.7M|558|not in 45, 75|22|
|with longer targets for urgent repairs|6.0, 21.2|404|1.7M|152|44, 65|16|
|the same with the longer target, and no host reserved|6.0, 18.5|534|1.5M|236|44, 38|10|

With no host reserved, the stripes with no slack ended last. With hosts reserved, the pod idled at 100 to 170 MB/s, and their sources still sent only 38 MB/s, against 52 to 80 in 0.4.0. The heirs' traces showed why: large windows, nothing awaited, and nearly every source's allowance stuck at its least. That was mended before the next runs.

## The design that landed, beside 0.4.0

f943fdb4 was measured just before its last rebase. All six runs were on the third cluster, with `--load-for 120s --read-back-for 40s --steps 1x5s,1x10s --faults death:0@90s,death:5+10@50s`. The order was 0.4.0 twice, with trials between, then new, 0.4.0, new, new.

|build|one death: protected after, limit by packets (s)|GB|late, refused|read p99 (ms): calm, rebuild|two deaths: slack after (s)|late or refused in those 50 s|the machines: median and worst stolen time (%), and hosts on probation|
|---|---|---|---|---|---|---|---|
|0.4.0|30.6, 7.1|6.0|1.72M, 255k|34, 130|47.8|5.4M|4, 17; one in the two deaths|
|0.4.0|41.7, 11|8.5|2.12M, 273k|256, 302|40.5|5.4M|2, 43; one in the first death|
|0.4.0|34.6, 7.5|6.5|1.96M, 35k|26, 198|47.4|4.3M|1, 24; one just before|
|new|21.3, 6.7|6.0|1.90M, 10k|19, 742|32.8|4.6M|2, 17; none|
|new|20.6, 6.9|6.0|1.62M, 44k|27, 535|24.3|5.3M|1, 32; one in the two deaths|
|new|16.7, 6.9|6.2|1.41M, 0.2k|26, 310|26.2|4.5M|1, 9; one just before|

**One death takes 2.4 to 3.2 times its limit, where 0.4.0 took 3.8 to 4.6.** The goal of twice is missed. Late and refused requests fell by a sixth, and not by half, and the slowest 1% of reads took over twice as long. Two deaths met their 30 s in two runs of three. Neither build had every lane whole 50 s after them.
The late and refused requests are counted until 2 s after protection. The new build had the steadier machines, since only 0.4.0 had a probation's copy in a single death, and it had no LTO.
None of 164 million answers under traffic was wrong. Five runs read back all 96 million keys, and the first of 0.4.0 99.8% of them, as its time for loading ran out. Its second run gave up on 5,800 requests.
In the first seconds of loading, a roll call replaced the parities of up to three living hosts, with either build.

This is where the time went in the first run of the new design:

|phase|result|limit: by bytes, packets, CPU|servers done: half, 90%, last (s)|read, write, echo: p50 / p99 (ms)|late: requests, echoes (%)|cores: nodes, tunnel, other, stolen, disk, idle (%)|loops: computing, kernel, queued, asleep (%)|a server sent: MB/s, packets/s|the last tenth|
|---|---|---|---|---|---|---|---|---|---|
|loading|106 GB in 91 s|42 s by bytes|69, 77, 91|-, 59 / 207, 2.0 / 22||36, 10, 14, 2, 0, 38|28, 13, 14, 45|137, 8.3k|they waited for others|
|calm|260k of 260k a second|5.6M, 1.9M, 3.8M||2.3 / 19, 6.4 / 27, 2.2 / 12|1.3, 0.2|16, 14, 18, 4, 0, 47|13, 7, 13, 67|22, 21k|two slower machines, and the hottest key's|
|one death|6.0 GB in 21.3 s|5.3, **6.7**, 3.7 s|13, 18, 21|6.4 / 742, 34 / 793, 3.5 / 72|30, 8.3|24, 16, 19, 3, 0, 37|17, 9, 21, 54|109, 26k|a slower machine, and two that waited for it|
|two more at once|slack after 33 s, and 12.1 of 12.2 GB in 50 s|12, **15**, 8.8 s|36, 40, not|7.2 / 864, 36 / 877, 4.2 / 64|33, 8.4|27, 16, 20, 2, 0, 35|19, 10, 22, 49|110, 32k|one host's heirs, at 25 MB/s|
|reading back|106 GB in 24 s|15 s by bytes|15, 17, 24|11 / 45, -, 1.8 / 29|17, 3.5|25, 11, 10, 2, 0, 53|21, 9, 7, 63|304, 11k|they waited for others|

## What stands in the way

- **Sources are uneven.** The busiest host sends 2.9 to 3.0 GB, where the mean is 1.6, because it is in two of the struck groups. That is 9.5 s of an idle link, and 19 s at the rate that plain TCP had beside the load. In its best seconds such a host sent 260 to 305 MB/s.
- **In two runs, the last 9 s moved a fifth of the bytes.** A few heirs are left, on or beside the hosts with the slowest tunnels. Their first 4 s also ran at 55% to 60% of the best rate.
- **Clients pay for the bytes, whatever moves them.** Plain TCP made 1.1 million requests late, so half of 0.4.0's 2.0 million is out of reach on these machines.
- **The slowest reads are slower than in 0.4.0.** In the first run, half to three quarters of the reads were late at the three hosts whose tunnels were about 90% busy. Their heirs take a full share, and the window goes by the median path.
- A rebuild's own queue has the pod called congested within about 4 s.

## For a server of 25 GB on 10 Gbit/s

This is arithmetic, and was not measured. Such a server leaves 34 GB to restore, so the mean survivor sends 9 GB, and the busiest 17. At the 1.15 GB/s that clients leave of such a link, those take 8 s and 15 s.
So the goal of 15 s needs the busiest host's link full throughout. At three times the even limit, as here, **expect about 23 s**, and that only if a host's nodes can send 0.7 GB a second beside their clients. On these machines it would take about two minutes.

## What was guessed wrongly

- That many nodes yield in a busy pod. With no storm, one to three of 92 did, and 0.4.0 was four times off its limit when none of them was a source.
- That the tunnel's rate in small packets tells what is left for a rebuild. It allows 220 MB/s, and plain TCP got 156.

[results/machines/pod-rebuild](results/machines/pod-rebuild) has the report and each second of the six runs, and of the first table's. The three clusters took 306 core-hours.
