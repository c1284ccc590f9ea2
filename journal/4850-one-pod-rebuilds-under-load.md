# 4850 One pod rebuilds under load

Subject: machines. State: open.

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
