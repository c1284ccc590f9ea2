# 2850 Where the time goes on 240 servers

Subject: machines. State: open.

263d1270 loads 452 GB into 240 servers in a minute, and then serves nothing at all: at a quarter of Kestrel's load, its nodes fill the network with searches for detours, and never stop.

## The questions

One machine gives 960 nodes a 400th of Kestrel's load, and [the last run on 240](1075-240-machines-again.md) had 0.2 GB a server, a Zipf law for each loader, and no record of whose answers were late.

1. With gigabytes on each of 240 servers, how far from the hardware's limit are loading, serving and rebuilding?
2. Do the machines compute, send or wait meanwhile, and which of them set the tail?
3. What does one Zipf law for all loaders do to the other players?

The size is the question. Twelve servers came first, to prove the scripts and to give the rate of loading.

## The setting

**This is not the full size.** Kestrel has 64 GB and 25 GB of data on each server. The largest cluster to be had was 2,048 cores with 4 GiB each, for twelve minutes, half of which went to starting it.
So 240 virtual servers had 6 cores, 24 GiB and four nodes each, at 6+2 in 12 racks, and were loaded for a minute. Three controllers ran on etcd. 195 loaders of 3 cores, the first two of 8, kept 1,950 connections to each master.
The build was a release with thin LTO. Each run was made once. 1x is 21,667 requests a second a server, 77% of them reads, of 100 B to 4 KB, with even keys unless a row says otherwise. Each loader also published 50 messages a second to one channel.

**Tunnels join these machines, and the hypervisor takes much of their time, so every figure is slower than on a real network.** Plain TCP moved 111 MiB/s at the median server (27 to 380), and 153 among the twelve.
While loading, the median server lost 13% of its time, one in ten over 37%, and the worst 57%. A tunnel is full at 35,000 to 45,000 packets a second each way, whatever their size.

```sh
measure drill ... --memory 20GiB --zipf 0 --one-law --channels 1 --patience 15s --keys 2200000 --connections 10 --load-for 60s --read-back-for 8s \
    --steps 0.25x8s,0.5x8s,1x18s,1x82s,1x18s@0.99,1.5x9s,2x9s,3x9s,0.5x9s --faults-in 3 --faults death:any@30s,death:any+any@40s
measure drill-report DIR
```

The twelve had ten loaders, and 2,000 connections to each master in the first run and 100 in the second. [results/machines/240-time](results/machines/240-time) has each second, and each machine.

## The table

|phase|result|limit|servers done: half, 90%, last (s)|read, write, echo: p50 / p99 (ms)|late: requests, echoes (%)|cores: nodes, tunnel, other, stolen, disk, idle (%)|loops: computing, kernel, queued, asleep (%)|in the node, read and write: p50 / p99 (ms)|sent by a server: MB/s, packets/s, resent (%)|the last tenth of the servers|
|---|---|---|---|---|---|---|---|---|---|---|
|**240 servers, 1.9 GB each**|||||||||||
|forming|11.3 s|-|7, 7, 7|-, -, -|-|2, 2, 1, 7, 0, 89|2, 1, 1, 96|-, -|0.13, 744, 0.14|-|
|loading|452 GB in 61.0 s, 77.9% of the keys|48.6 s|at 82.1%, at 49.0%, at 20.3%|-, 108 / 1149, 9.90 / 95.4|99.5, 25.5|22, 17, 2, 16, 0, 43|20, 10, 10, 60|16.4 / 16.4, 65.5 / 262|70.8, 14.8k, 0.030|23 slower, 1 in a pod with such a server; 44% stolen|
|0.25x|335k of 1.30M a second|20.6M a second|-|46.4 / 1166, 143 / 1728, 25.0 / 2005|89.7, 56.2|31, 27, 2, 15, 0, 24|34, 13, 20, 34|0.26 / 1049, 131 / 4194|7.57, 35.1k, 2.04|22 slower, 2 in a pod with such a server; 38% stolen; 7% of the late requests|
|0.5x|298 of 2.60M a second|20.6M a second|-|629 / 4698, -, 2005 / 2005|100, 99.8|36, 29, 2, 18, 0, 14|39, 16, 24, 21|524 / 2097, 4194 / 4194|6.54, 34.9k, 3.83|9 slower, 8 with more work, 7 in a pod with such a server; 8% stolen; 11% of the late requests|
|1x|447 of 5.20M a second|20.6M a second|-|700 / 7449, -, 2005 / 2005|100, 99.5|34, 29, 3, 17, 0, 17|36, 15, 23, 26|262 / 2097, -|7.37, 34.9k, 6.95|11 slower, 13 in a pod with such a server; 9% stolen; 10% of the late requests|
|one death|no rebuild in 30.9 s|-|not, not, not|10.1k / 17.0k, -, 2005 / 2005|100, 99.5|36, 29, 4, 16, 0, 15|40, 15, 23, 22|-, -|8.32, 35.9k, 7.37|1 slower, 2 in a pod with such a server; 9% stolen. Late: 100% in the struck pods, 100% in the others|
|two deaths|no rebuild in 40.8 s|-|not, not, not|9932 / 9932, -, 2005 / 2005|100, 99.3|40, 29, 6, 9, 0, 15|45, 15, 21, 18|-, -|10.4, 39.6k, 6.53|3 in a pod with such a server; 5% stolen. Late: 100% in the struck pods, 100% in the others|
|1x, Zipf 0.99|2.33 of 5.20M a second; the cooler keys' reads took 768 / 9798, and writes -|20.6M a second|-|751 / 9798, -, 2005 / 2005|100, 99.0|39, 29, 5, 12, 0, 15|44, 15, 21, 20|262 / 2097, -|10.1, 37.2k, 6.73|11 slower, 13 in a pod with such a server; 6% stolen; 9% of the late requests|
|1.5x|0 of 7.80M a second|20.6M a second|-|-, -, 2005 / 2005|100, 99.7|39, 29, 6, 10, 0, 15|44, 15, 21, 20|2097 / 2097, -|10.3, 39.5k, 6.52|12 slower, 12 in a pod with such a server; 6% stolen; 9% of the late requests|
|2x|0 of 10.4M a second|20.6M a second|-|-, -, 2005 / 2005|100, 99.2|40, 29, 7, 8, 0, 16|45, 15, 20, 20|-, -|10.9, 40.5k, 6.33|11 slower, 13 in a pod with such a server; 5% stolen; 10% of the late requests|
|3x|0 of 15.6M a second|20.6M a second|-|-, -, 2005 / 2005|100, 97.5|40, 30, 7, 8, 0, 16|45, 15, 21, 19|-, -|10.8, 39.9k, 6.62|11 slower, 13 in a pod with such a server; 5% stolen; 10% of the late requests|
|0.5x|0 of 2.60M a second|20.6M a second|-|-, -, 2005 / 2005|100, 98.0|40, 29, 6, 9, 0, 15|45, 15, 21, 19|-, -|10.4, 37.8k, 7.03|11 slower, 13 in a pod with such a server; 6% stolen; 10% of the late requests|
|reading back|0.021 GB in 12.0 s, 0.005% of the keys|0.001 s|at 0%, at 0%, at 0%|4295 / 9597, -, 46.1 / 2005|100, 90.3|44, 28, 6, 9, 0, 14|49, 16, 18, 16|2097 / 2097, -|13.6, 40.5k, 4.30|11 slower, 13 in a pod with such a server; 5% stolen|
|**12 servers, 3.3 GB each**|||||||||||
|forming|0.86 s|-|2, 2, 2|-, -, -|-|5, 1, 2, 2, 0, 89|2, 5, 1, 92|-, -|0.87, 888, 0.020|-|
|loading|39.6 GB in 67.0 s, 100% of the keys|74.3 s|60, 66, 67|-, 57.4 / 267, 4.06 / 36.7|98.4, 4.38|29, 8, 9, 13, 0, 41|25, 13, 9, 52|-, 32.8 / 131|122, 6558, 0.005|2 slower; 22% stolen|
|0.25x|60.6k of 65.0k a second|1.18M a second|-|7.11 / 2684, 26.7 / 3104, 5.08 / 2005|31.4, 15.5|17, 11, 10, 22, 0, 40|15, 10, 12, 63|0.13 / 1049, 16.4 / 1049|48.1, 25.1k, 0.51|2 slower; 41% stolen; 34% of the late requests|
|1x|127k of 260k a second|1.18M a second|-|121 / 5838, 442 / 7181, 65.5 / 2005|90.4, 75.0|34, 14, 11, 15, 0, 26|36, 15, 12, 36|1.02 / 1049, 262 / 2097|53.1, 41.8k, 2.48|1 slower, 1 in a pod with such a server; 16% stolen; 12% of the late requests|
|1x, Zipf 0.99|199k of 260k a second; the cooler keys' reads took 120 / 8724, and writes 327 / 8791|1.18M a second|-|128 / 8657, 323 / 8791, 42.7 / 2005|84.0, 63.3|33, 14, 10, 15, 0, 27|35, 15, 12, 38|2.05 / 1049, 262 / 2097|57.7, 39.8k, 1.72|1 slower, 1 in a pod with such a server; 21% stolen; 16% of the late requests|
|1x|203k of 260k a second|1.18M a second|-|102 / 7483, 415 / 6208, 54.8 / 2005|88.2, 72.8|41, 14, 10, 15, 0, 20|44, 16, 12, 28|2.05 / 2097, 262 / 2097|68.7, 41.7k, 1.63|1 slower, 1 in a pod with such a server; 14% stolen; 11% of the late requests|
|1.5x|215k of 390k a second|1.18M a second|-|89.7 / 5906, 638 / 9261, 296 / 2005|91.9, 80.6|42, 14, 10, 14, 0, 19|48, 16, 11, 25|4.10 / 1049, 262 / 4194|70.7, 40.0k, 2.23|1 slower, 1 in a pod with such a server; 9% stolen; 13% of the late requests|
|2x|379k of 520k a second|1.18M a second|-|146 / 7919, 663 / 10.5k, 101 / 2005|92.2, 71.4|44, 15, 11, 11, 0, 19|50, 16, 11, 23|4.10 / 262, 262 / 2097|96.3, 39.9k, 1.79|1 slower, 1 in a pod with such a server; 11% stolen; 11% of the late requests|
|3x|577k of 780k a second|1.18M a second|-|133 / 8053, 531 / 10.5k, 53.2 / 2005|94.6, 71.1|40, 15, 11, 11, 0, 24|44, 15, 10, 30|4.10 / 131, 131 / 2097|104, 39.9k, 1.44|2 slower; 26% stolen; 9% of the late requests|
|0.5x|212k of 130k a second|1.18M a second|-|70.3 / 11.5k, 1753 / 14.8k, 7.01 / 2005|78.0, 28.0|23, 12, 12, 14, 0, 39|23, 11, 12, 54|2.05 / 32.8, 65.5 / 1049|50.6, 32.1k, 1.33|2 with more work; 34% stolen; 38% of the late requests|
|1x|230k of 260k a second|1.18M a second|-|15.5 / 5872, 89.1 / 11.7k, 16.3 / 2005|57.3, 43.3|22, 14, 11, 17, 0, 36|20, 13, 13, 54|0.13 / 16.4, 65.5 / 524|41.7, 41.5k, 0.95|2 slower; 31% stolen; 25% of the late requests|
|one death|0.55 of 5.41 GB rebuilt in 120 s|23.0 s for all|not, not, not|58.2 / 5570, 197 / 10.6k, 27.9 / 2005|91.3, 55.8|45, 14, 11, 11, 0, 18|48, 19, 10, 22|4.10 / 1049, 131 / 2097|80.9, 39.1k, 1.52|2 in a pod with such a server; 2% stolen|
|1x, the same rebuild|132k of 260k a second|1.30M a second|-|141 / 3943, 365 / 7650, 16.3 / 2005|95.6, 45.3|50, 14, 11, 9, 0, 15|55, 20, 9, 16|8.19 / 524, 131 / 2097|76.0, 41.0k, 1.02|1 slower, 1 in a pod with such a server; 8% stolen; 17% of the late requests|
|reading back|1.00 GB in 13.0 s, 2.53% of the keys|0.57 s|at 0.58%, at 0.34%, at 0.25%|13.0 / 3037, -, 3.18 / 39.3|39.9, 4.05|51, 7, 7, 10, 0, 25|63, 14, 5, 18|2.05 / 2097, -|59.2, 10.9k, 0.060|2 slower; 19% stolen|
|**the same 12, 0.1 GB each**|||||||||||
|1x|258k of 260k a second|1.25M a second|-|9.57 / 659, 36.2 / 487, 9.24 / 232|35.8, 22.0|15, 22, 2, 21, 0, 40|12, 10, 14, 63|0.13 / 8.19, 32.8 / 262|35.8, 28.9k, 0.045|2 slower; 39% stolen; 38% of the late requests|
|2x|493k of 520k a second|1.25M a second|-|18.9 / 625, 76.5 / 1267, 17.4 / 413|60.3, 46.5|22, 24, 1, 18, 0, 35|18, 15, 13, 54|0.13 / 8.19, 65.5 / 524|74.9, 40.6k, 0.066|2 slower; 28% stolen; 24% of the late requests|

No answer was wrong, of 411 million writes and 2.7 million later answers on 240 servers, and 36 and 47 million on twelve. **The reading back shows little**: it reached 0.005% and 2.5% of the keys, and all of them only with 0.1 GB a server.
The twelve were spared their second and third deaths, since the first had not been repaired.

**The limits** are those of links as fast as the median server's under plain TCP.

- A loaded byte enters three servers. Two seconds of one stream measure a link poorly, which is how the twelve beat their limit. [A later run](2852-twelve-servers-again.md) beat it twice over, so the limits that rest on bytes may be twice too kind.
- A request makes servers send 1.35 KB: a read's value once, and a write's twice. Packets run out long before that. With each request in a packet of its own, 1x takes 29,000 a second, so **these tunnels allow about 1.4x** until queues make requests share packets.
- A rebuilt byte needs six others, over what the clients leave of the pod's links.
- An *echo* is a round trip of one byte from a loader to a server's kernel and a sleeping thread, beside the load. No request could have been quicker. It counts as 2 s at most.

**The columns.** Latencies are of the requests that were answered. *Late* is over 20 ms, or never answered. *At 49%* is how much of its keys that server had when the time was up.
Shares of time are summed over the servers, until nine in ten had finished, from each thread's `schedstat` and from `/proc/stat`. *Loops* are the nodes' event loops: in the *kernel* they send and receive, and *queued* they wait for a core.
A write stays *in the node* until its parities have answered. Those times are rounded up to a power of two. A server is *slower* if it lost a tenth of its time and twice the median's, or had under two thirds of the median link.

## What it shows

1. **Searches for detours feed themselves.** The first messages made 195 homes link to all 960 nodes, which delayed some answers. Within three seconds every tunnel was full of packets between nodes, before any client had dialled again. Nodes went on to open 125,000 detours a second, 24 million in all.
   Leases lapsed, the controllers heard too little to replace even the dead servers, and the clients' redialling did the rest. A lower load did not stop it. Twenty hosts on one machine do the same after a surge. That is [mended](2851-a-storm-of-detours.md), but questions 1 and 3 are still open for serving at this size.
2. **One sick host brought a pod down for good, once the pod held data.** It lost 60% of its time. Its nodes were put on probation and called cut off nine times, and were back within seconds, and each takeover of gigabytes meant degraded reads. Servers then sent twice the bytes for half the answers.
   The same machines with 0.1 GB each and a twentieth of the connections answered 99.2% within 2 s. [Other machines](2852-twelve-servers-again.md), none of them so sick, held 1x with all the data and connections.
3. **A rebuild under that load is 50 times slower than the limit.** It ran at 0.5 MB/s a server. For three minutes, the controller began to rebuild 85 or 89 lanes anew, about every 0.6 s.
4. **In calm, the machines wait, and for the network.** At 1x a node's loop runs for 22% of the time. A read stays 0.13 ms in its node, and takes 9.6 ms where an echo takes 9.2. A write takes four echoes where it needs two, since it waits for the slower of two parities. The disk is never waited for.
5. **The tail is the robbed machines.** Servers that lost under 5% of their time had loaded 92% of their keys, and those that lost over 30% had loaded 47%. No verdict moved work away from them for long.
6. **Waiting requests are run again and again.** In the twelve's rebuild the busiest loops were at 90%, mostly parsing and trying requests that were still waiting for their pages.
7. **An idle client connection costs a packet a second each way.** That was in the seconds after they opened. With 5,850 on a server, it is a sixth of what its tunnel carries.

## What was guessed wrongly

The twelve's collapse was put down to their one very sick host, and 240 servers were expected to have some pods that were well. Their logs already had 50,000 detours, which should have been traced before the large run.
The check of messages should also have begun in a step of its own, so that its links and the first requests could be told apart.
