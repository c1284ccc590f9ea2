# 3651 A pod of 24 servers

Subject: machines. State: open.

**The pod has not passed, so 240 servers were not started.** No answer was wrong. A dead server of 12 GiB was rebuilt in 87 s, where the build before took 129 s, and two took about 155 s with either. Even at a quarter of Kestrel's load, 8% to 25% of requests took over 20 ms in calm.

## The questions

Each was written before its machines were started.

1. A model of the tunnels on one machine says that [overloaded sources pace a rebuild](3650-the-slowest-source-paced-the-rebuild.md). That machine had no core to spare, and the model is a guess at what a robbed host is like.
   Is it so on real ones, and which floor is best there? One cluster of 24 servers with 3 GB each has its deaths in turn, each under another rule, so that the machines are the same.
2. With that mended, does one pod as Kestrel would lay it out, 24 servers of 12 GiB, answer 99.9% within 20 ms in calm and beside a sick host? How long do one death and two take, and what are the `TRYAGAIN`s?
   One machine has neither the memory nor the links. If time allows, the build from before the change has one death on the same machines.
3. On the same machines with little data: how late are Stripewell and Valkey at a quarter, half and all of Kestrel's load, and beside a host that stutters?

Every build was a release with thin LTO, and every run was made once. The two clusters took 206 core-hours.

## Six deaths at half the load

The servers had 6 cores and lost 10% to 18% of their time. A build of b1045864 chose its rule by the number of dead hosts. The load stayed the same, so each death left the survivors busier.

|death|a source's least rate ends it in|an heir's|a waiting source is passed over|rebuilt|MB/s|the tunnel's thread is busy: mean, most|
|---|---|---|---|---|---|---|
|1|300 s|300 s|no|2.0 GB in 91 s|22|71%, 81%|
|2|30 s|300 s|yes|3.3 GB in 45 s|74|77%, 87%|
|3|30 s|60 s|yes|4.3 GB in 135 s|32|78%, 92%|
|4|300 s|300 s|no|4.2 GB in 104 s|40|82%, 93%|
|5|300 s|300 s|yes|4.5 GB, unfinished at 150 s|30|82%, 95%|
|6|30 s|30 s|yes|4.7 GB in 141 s, with the rest of the fifth|34|85%, 93%|

**This does not tell the rules apart.** One thread carries all of a machine's packets. In calm it ran for 62% of the time, while the hypervisor took 26%, so a rebuild got what little the clients left.
The traces did show that some nodes need room for minutes on end. They are those of robbed hosts, and those of the hottest keys. `status` called the latter short of CPU, though no host's busiest loop averaged over 61%. That was not traced.

**The loaders' records of this run were lost**, and with them its latencies and its count of wrong answers. They were too large to fetch, and the machines were given back before that was noticed.

## 12 GiB a server

The second cluster had 24 servers of 7 cores and four nodes, at 6+2 in 12 racks, under three controllers on etcd. 24 loaders shared one Zipf law of 0.99, with 2,016 connections to each master.
**Its faults came at a quarter of Kestrel's load**, 130,000 requests a second, to leave the tunnels some room. So its times cannot be compared with [the 252 s at half](3200-one-pod-beside-valkey.md). Plain TCP moved 348 MiB/s at the median server, and 92 at the slowest.

```sh
measure drill ... --memory 25GiB --one-law --channels 1 --patience 30s --keys 11800000 --rate 5417 --connections 84 --load-for 420s --read-back-for 200s \
    --steps 1x10s,1x30s --faults death:0@280s,death:5+10@330s,stutter:15@30s
```

The first build is c33875f6 with 3650's change. b1045864 ran next on the same machines, with no stutter and 20 s of reading back. [results/machines/pod-24](results/machines/pod-24) has every column and second.

|act|rebuilt; what the bytes allow|read, write, echo: p50 / p99 (ms)|late: requests, echoes (%)|stolen: mean (worst) (%)|tunnel busy (%)|a server sent: MB/s, packets/s|
|---|---|---|---|---|---|---|
|**with the change**|||||||
|calm||3.5 / 2668, 13 / 7550, 3.1 / 237|20, 7.3|18 (49)|52|16, 19k|
|one death|19.1 GB in 87 s; 14|5.2 / 1158, 25 / 3070, 4.2 / 401|29, 14|17 (39)|65|72, 27k|
|two more at once|42.8 GB in 157 s; 34|7.1 / 482, 27 / 910, 4.8 / 128|30, 12|14 (43)|69|98, 32k|
|a host stutters, after 5 s||5.0 / 281, 19 / 491, 3.4 / 103|25, 10|17 (44)|58|18, 25k|
|**b1045864**|||||||
|calm||3.7 / 562, 12 / 1787, 3.2 / 139|20, 7.6|15 (47)|59|30, 24k|
|one death|20.6 GB in 129 s|4.7 / 864, 17 / 3171, 3.4 / 164|23, 7.4|16 (48)|64|55, 28k|
|two more at once|153 s|5.0 / 910, 20 / 1183, 3.5 / 101|26, 8.1|12 (32)|67|66, 29k|

The last two rows' latencies cover 181 and 280 s, since those acts went on after the rebuild. Over the rebuilds alone:

|||late (%)|read p50, p99 in the median second (ms)|refused|
|---|---|---|---|---|
|one death|with the change|28|4.9, 768|159k|
||b1045864|25|5.5, 755|262k|
|two|with the change|33|7.5, 321|73k|
||b1045864|32|6.5, 587|286k|

- **One death was a third shorter, and two were not.** The report gives b1045864 244 s for the two, but its controller had every lane whole after 153 s. The rest is a later false verdict of 3 s. Ten of its 129 s passed before the death was noticed.
- **No act was clean.** Robbed hosts were on probation in each calm, and their lanes were being moved. In the two deaths with the change, two living hosts were called cut off, and rebuilt in part. The same befell one host in b1045864's single death.
- **The rebuild is still six times off its bytes.** It ran at 300 MiB/s for the first half minute, and then at under half of that. Sources sent 6.0 bytes for each rebuilt one, and the busiest host 1.8 times the mean. Tunnels that are 65% busy on machines that lose 17% have little left, so the true limit is far above 14 s.
- **Memory was 1.39 times the raw data** after the three deaths.

Neither build gave a wrong answer, of 48 and 65 million under traffic. **With the change, 99.91% of the 283 million keys were read back.** The loaders gave up on 252,000 reads while two robbed hosts were being put aside, and had given up on 10,000 writes while loading. b1045864 read back 65% in its 20 s.
The drill has no backup, so no restore was timed.

## The `TRYAGAIN`s

The benchmark now counts them by their text. Over 99% say that *this key's stripe is recovering from a failure*, which a request gets once it or its lane has been held for 1.5 s. The benchmark then asks again every 10 ms for 8 s, so one stuck request counts hundreds of times.

- b1045864 had 5.7 million, and 4.5 million of them came in the ten seconds in which the dead server had not been noticed. That is the known issue of [a silent node in a congested pod](4951-a-death-in-a-busy-pod.md).
- The other run had 376,000, of which 295,000 came in five seconds before any fault, while one host lost up to 64% of its time.

So half a minute of an unnoticed death would give 3200's 13 million, with no need of a stripe that lacks a host. That run kept only the first word of each error, so this is its likely cause and no proof.

## Beside Valkey

The same machines then held 0.55 GB a server, with `--keys 500000 --steps 1x10s,1x25s,1x50s,2x20s,4x15s,1x15s --faults-in 2 --faults stutter:5@25s`. Valkey 9.1 had three masters and six replicas on each server. Both read back every key, and neither answered wrongly.

|Kestrel's load|Stripewell: read, write p50 / p99 (ms)|late: requests, echoes (%)|stolen (%)|Valkey: read p50 / p99 (ms)|late: requests, echoes (%)|stolen (%)|
|---|---|---|---|---|---|---|
|a quarter|2.9 / 93, 8.7 / 146|14, 3.5|14|4.2 / 1854|11, 12|16|
|a quarter, and a host stutters|3.5 / 409, 11 / 1183|18, 3.7|15|4.4 / 178|13, 9.9|14|
|half|4.9 / 629, 20 / 956|29, 12|16|7.2 / 3053|20, 13|20|
|all|12 / 5973, 47 / 7583|48, 22|12|9.9 / 2902|32, 27|15|

At the whole load Stripewell answered 484,000 of 520,000 requests a second, and Valkey 494,000. A server's nodes then used one core, and it sent 44 MB/s in 42,500 packets, of which 6,000 were keepalives.
As in 3200, Stripewell is late two to five times as often as its echoes, since a write waits for two more hosts. **These machines cannot show 99.9%**, whatever runs on them.

## The storm of detours, with three pods

[2851](2851-a-storm-of-detours.md)'s surge was repeated on one machine with 72 hosts in three pods. The machine's load was 120 to 250, and the hosts had five of its cores.

```sh
measure drill-here --hosts 72 --loaders 2 --controller-cores 0 --link-mbit 4 --records DIR -- --nodes 2 --memory 512MiB --keys 300 --rate 20 --zipf 0 \
    --channels 200 --connections 2 --read-back-for 5s --steps 1x8s,40x5s,1x8s,1x8s,1x8s,1x8s,1x8s,1x8s,1x8s
```

|run|detours|good answers, 24 to 32 s after the surge|48 to 56 s after|keys read back in 5 s|
|---|---|---|---|---|
|b1045864, with a shorter end|1,117|91%||97.5%|
|with 3650's change|1,299|96%|98%|97.9%|
|the same with `--channels 1`|149|100%|100%|100%|

**The storm did not come back.** Twenty hosts had opened 40,883 detours and never answered again, and here 72 open at most 30 a second. No answer was wrong.
**But with 200 channels, two or three hosts' links stayed full** to the end. In the second run each sent 500 KB/s, where it had sent 120 before the surge, and was called cut off again and again. With one channel that does not happen, so messages are part of the cause. It was not traced, and is a known issue.

## What was guessed wrongly

- That six deaths on the same machines would compare six rules. The machines change more from one minute to the next than the rules do.
- That half of the load leaves a pod of 24 room. It has twice the peers of a pod of twelve, and its hottest key twice the requests.
