# 3200 One pod beside Valkey

Subject: machines. State: open.

**The pod has not passed.** On these virtual machines 1% to 30% of plain TCP echoes took over 20 ms, so neither Stripewell nor Valkey came near 99.9%. No answer was wrong. A dead server of 12 GiB took 177 s in one run and 252 s in another, six to seven times what its bytes allow.
[On one quiet machine](3203-the-pod-on-a-quiet-machine.md), the pod is at about 99.9% in calm, and at 95% to 96% beside a host that stutters.

## The questions

One machine cannot give twelve servers their own memory, cores and links, and its hosts all stop together. Each question was written before its machines were started.

1. On twelve servers of 8 cores, do 99.9% of requests take under 20 ms, in calm and beside a host that stutters or loses packets?
2. How long does a dead server take with the new pacer, which has never run on separate machines, and what do reads feel?
3. What does Valkey with two replicas do on the same machines?
4. The first machines lost a fifth of their time. What do the same build and 12 GiB a server do on machines that are chosen for losing little?
5. Even echoes were late on those. What does the pod do on one otherwise idle machine of 32 cores, with no tunnel?
6. Do the staged probation and the new rebuild hold on separate machines, through one death and then two?
7. With all of that landed and 12 GiB a server: how long does one death take, then two, and what does Valkey do on those machines?

## The setting

Twelve servers had four nodes each at 6+2, under three controllers on etcd. Twelve loaders of 3 cores shared one Zipf law of 0.99, and kept 2,016 connections to each master, of which they used the warmest. The loaders were a development build, at `opt-level` 2.
**Faults came at half of Kestrel's load**, 130,000 requests a second, since the whole load fills these tunnels. Each run was made once. [2850](2850-where-the-time-goes.md#the-table) explains the figures, and [results/machines/pod](results/machines/pod) has every column and second.

```sh
measure drill ... --memory 27GiB --one-law --channels 1 --patience 30s --keys 4900000 --rate 10833 --connections 168 --load-for 120s --read-back-for 60s \
    --steps 0.5x15s,1x20s,2x20s,1x10s --faults stutter:5@35s,lossy:8@35s,death:any@120s,death:any+any@120s
```

A host that *stutters* is frozen for 40% of the time, in stops of 50 ms on average. A *lossy* one drops 5% of what arrives. Their rows leave out the first 5 s.
Valkey 9.1 had three masters and six replicas on each server (`--valkey FILE --nodes 3`), and a node timeout of 2 s. Its writes wait for no replica, so they take one round trip where ours take two, and it makes no new replica after a death.

## The runs

*Late* is over 20 ms, or never answered. *Stolen* is the mean server's share, and the worst's. Plain TCP moved 244 to 343 MiB/s at the median server, and a tunnel was full at 35,000 to 50,000 packets a second, or at 20,000 when its host was robbed of half its time.

|act|result|read, write, echo: p50 / p99 (ms)|late: requests, echoes (%)|late at the victim, elsewhere (%)|stolen (%)|a server sent: MB/s, packets/s|
|---|---|---|---|---|---|---|
|**A. 25da58d1 with thin LTO, 4.3 GB a server**|||||||
|a quarter of the load||7.8 / 354, 26 / 629, 6.6 / 133|33, 19||26 (58)|14, 18k|
|half|117k of 130k|9.2 / 1409, 26 / 3725, 9.6 / 2005|40, 30||21 (59)|19, 26k|
|the whole load|229k of 260k|13 / 5939, 80 / 7885, 10 / 2005|52, 36||17 (61)|33, 36k|
|stutter|a takeover after 13 s|11 / 3842, 52 / 4228, 8.5 / 826|46, 26|85, 45|15 (44)|49, 37k|
|lossy|no verdict|5.8 / 6510, 19 / 8925, 5.1 / 2005|31, 20|16, 32|19 (59)|19, 27k|
|a death|7.5 GB in 148 s; limit 15|8.3 / 3607, 32 / 4597, 7.0 / 363|37, 14|100, 36|13 (26)|48, 38k|
|**Valkey next on the same machines, 5.4 GB a server**|||||||
|a quarter of the load||5.8 / 354, 5.8 / 398, 4.9 / 197|19, 16||18 (52)|45, 17k|
|half|125k of 130k|7.6 / 4295, 7.6 / 4178, 7.9 / 2005|25, 25||22 (54)|31, 22k|
|the whole load|237k of 260k|8.7 / 7684, 8.8 / 7382, 8.2 / 2005|30, 30||15 (54)|41, 33k|
|stutter||6.9 / 679, 7.0 / 1829, 6.3 / 2005|25, 18|35, 24|23 (61)|21, 22k|
|lossy||4.9 / 480, 5.0 / 1560, 5.0 / 2005|16, 13|6.3, 17|19 (60)|20, 23k|
|a death|all slots served after 5.1 s|7.7 / 3372, 7.8 / 3792, 5.3 / 2005|23, 15|100, 21|18 (61)|22, 23k|
|two more|one master lost with both replicas|3.8 / 4094, 3.9 / 4043, 3.6 / 39|9.9, 3.2|100, 5.6|11 (29)|30, 28k|
|**B. 25da58d1, 13 GB a server, on the best 12 of 20 machines**|||||||
|a quarter of the load|58k of 65k|5.7 / 717, 21 / 3188, 5.4 / 2005|33, 20||26 (66)|15, 20k|
|half|121k of 130k|9.5 / 1418, 38 / 2735, 9.4 / 1636|43, 28||20 (61)|47, 35k|
|the whole load|199k of 260k|74 / 5906, 434 / 11.5k, 37 / 2005|80, 61||17 (56)|62, 44k|
|stutter|a takeover after 10 s|14 / 1434, 83 / 1678, 8.9 / 476|52, 26|59, 52|13 (25)|70, 41k|
|lossy|no verdict|5.2 / 114, 15 / 137, 4.7 / 52|18, 5.3|16, 18|12 (24)|49, 30k|
|a death|14.5 GB in 177 s; limit 24|9.8 / 1040, 39 / 1384, 7.3 / 287|40, 18|99, 40|14 (44)|73, 39k|
|**C. The probation of 896e2921, an early form of b5d1cccb's rebuild, no LTO, 4.3 GB on servers of 6 cores**|||||||
|a quarter of the load||3.5 / 44, 9.9 / 78, 3.2 / 30|7.5, 2.8||16 (39)|11, 20k|
|half|128k of 130k|5.8 / 445, 17 / 520, 5.2 / 73|21, 8.8||17 (37)|26, 27k|
|the whole load|254k of 260k|11 / 3037, 36 / 3859, 9.3 / 1493|43, 22||16 (36)|38, 37k|
|stutter for 70 s|a verdict after 43 s|7.0 / 482, 28 / 814, 5.5 / 138|33, 12|71, 29|14 (41)|45, 31k|
|two deaths at once|13.8 GB in 249 s; limit 30|23 / 3020, 156 / 4329, 8.2 / 1384|65, 30|99, 65|9 (19)|76, 37k|
|**D. d6493bf8, with both changes, no LTO, 12.7 GB a server**|||||||
|a quarter of the load||5.0 / 717, 15 / 960, 4.6 / 344|19, 10||22 (56)|16, 21k|
|half|120k of 130k|11 / 1770, 48 / 2231, 10 / 1904|46, 28||25 (53)|42, 30k|
|the whole load|214k of 260k|38 / 6140, 257 / 7986, 28 / 2005|76, 55||25 (51)|48, 38k|
|a death|18.5 GB in 252 s; limit 42|11 / 3406, 65 / 5671, 6.4 / 998|45, 20|100, 45|14 (27)|77, 33k|
|stutter|a verdict after 12 s|9.8 / 1183, 35 / 1820, 6.0 / 537|41, 15|87, 37|16 (32)|27, 32k|
|two more deaths|18 of 41 GB in 330 s; limit 100 for all|22 / 4798, 117 / 7080, 9.8 / 1938|65, 32|100, 65|15 (44)|86, 39k|
|**Valkey next on the same machines, 5 GB a server**|||||||
|a quarter of the load||6.5 / 176, 6.5 / 177, 5.4 / 170|17, 13||20 (50)|28, 16k|
|half|130k of 130k|7.8 / 671, 7.8 / 734, 6.7 / 289|20, 16||17 (53)|28, 23k|
|the whole load|248k of 260k|12 / 5033, 11 / 5402, 11 / 2005|38, 32||19 (53)|37, 32k|
|a death|all slots served after 3.8 s|5.8 / 224, 5.8 / 217, 4.9 / 101|19, 9.1|100, 17|15 (52)|23, 24k|
|stutter||6.2 / 252, 6.3 / 257, 5.2 / 143|17, 10|39, 14|18 (53)|21, 24k|
|two more deaths|all slots served after 4.1 s|9.6 / 3574, 9.8 / 3574, 5.3 / 134|33, 12|100, 25|19 (54)|25, 24k|

A, B and C gave 45, 49 and 71 million answers under traffic, and read back every key that they had loaded: 47, 141 and 47 million. A and B were spared their two deaths, and C its single one, since the pod was not at rest.
D gave 91 million, and none was wrong. **It read back only 122 million of its 138 million keys** in the 150 s allowed, with the last rebuild unfinished: one server, which was losing half of its time, gave a ninth as many as the others.
Valkey gave no wrong answer either. In its first run the three dead servers were neighbours, which held all copies of one master, so 2.8% of its keys could not be read back. Of all sets of three servers, one in six would do that.

## What it shows

1. **Valkey is about as often late as its echoes, and Stripewell 1.3 to 3.4 times as often.** A write waits for two other hosts, and a read of a busy key waits for that key's writes. With three robbed hosts in twelve, most stripes have one. On a host whose echoes were 2% late, 4% of reads and 24% to 50% of writes were.
2. **A really sick host is not a frozen one.** Its packets queue for seconds, and it resends a tenth of them, while its loops are idle. In A two such hosts had all their requests late for over a minute with no verdict, because the pod was called congested, or their links full. That same excuse made a death take 7.5 s to notice.
3. **A takeover cost more than the sickness.** In B the eleven well hosts went from 29% to 52% late, for 65 s. [3100](3100-a-cure-no-dearer-than-the-illness.md) answers that.
4. **Only two hosts are put on probation at once, first come.** In C two mildly robbed hosts had the places, and the stuttering one waited 43 s. The pod was then not at rest for five minutes.
5. **Rebuilds wait for packets, and not for bytes or CPU.** In A a rebuild added 11,000 packets and 29 MB a second, 2.6 KB a packet, while the loops were idle for two thirds of the time. Loading moves 12 KB a packet. In C the heirs went five to ten times faster once the clients had stopped.
6. **Heirs are chosen by what they hold.** In C a host that a probation had emptied was given 4.2 GB of 13.8, and was the whole tail.
7. **D does not show that the new rebuild is faster.** It moved 73 MB/s against B's 82, on machines whose plain TCP was a quarter slower, and its death came while two hosts were on probation. Nine servers in ten were done after 187 s, and the last after 251.
8. **After the third death, nine hosts were left for stripes of eight, and one of them was on probation.** Up to three stripes found no host with room, and refused writes meanwhile. The 13 million `TRYAGAIN` of that run were not traced.

## What was guessed wrongly

- **That good machines can be chosen.** Ten seconds of waking every core showed 0% to 60% stolen, and agreed with the run before. Within five minutes a machine that had lost nothing lost 44%, and another went from 1% to 65%. Waking a quarter of the machines at a time changed nothing, so the thieves are not our own.
- **That larger machines are steadier.** Servers of 8 cores lost 17% to 26% in calm, in three runs over 90 minutes, and those of 6 cores 11% to 18%. The one of 32 cores lost 55%, and its run was abandoned.
- **That half the load leaves the tunnels room.** It does on a well host only.

## The rig

All the runs of this entry and the next two took 263 core-hours.

- **The test of links** now has six streams for 6 s. It shows 244 to 343 MiB/s, where one stream had shown 111 to 153 on other machines. No run has beaten the new limits.
- **The benchmark's redialling** now starts again from one connection after a timeout. Failed dials went from 483,000 for 3.5 million timeouts in A to 13,000 for 1.2 million in B, and 18,000 for 1.1 million in C.
- **Keepalives were left as they are.** 6,000 idle connections cost a server 6,000 packets a second: at a quarter of the load it sent 19,500, and 11,000 to 12,000 with 96 connections a master ([3201](3201-the-event-on-separate-machines.md)). Valkey, with the same idle connections, sent 17,000.
  One keepalive for each client address would save most of that here. But a firewall, a NAT or a link of several can break one connection and spare its neighbour, and a late write would then run. Kestrel's clients have one connection to each master, so they would gain nothing. A real network card does not notice 6,000 packets.
