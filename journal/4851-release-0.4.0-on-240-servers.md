# 4851 Release 0.4.0 on 240 servers

Subject: machines. State: open.

**b1045864 gave no wrong answer in 1.47 billion, and did not collapse. But it finished no rebuild while clients ran**, and 192 subscribers kept a storm going beside every fault.
This is a single run, on virtual machines that are joined by tunnels, and whose processors differ by up to a factor of two. A real network would be faster in every figure.

## The questions

They were written before the machines were started. [The run before](2850-where-the-time-goes.md) had served nothing, and one machine can give 960 nodes only a 400th of Kestrel's load.

1. With gigabytes on each of 240 servers, and one Zipf law, does the release serve Kestrel's load, get through deaths, and recover from a surge?
2. What gives way first: the product or the machines?
3. Where does the time go, in serving and in a rebuild?

## The setting

The servers had 5 cores, 20 GiB and four nodes each, at 6+2, in 12 racks and 10 pods, under three controllers on etcd. Each held 1.15 GB, where Kestrel's would hold 25. The build was a release with thin LTO.
Each of 192 loaders had two connections to every master, published up to 50 messages a second, and subscribed to one pattern.

```sh
measure drill ... --threads 1 --connections 2 --memory 8GiB --zipf 0 --one-law --channels 1 --patience 10s \
    --keys 1100000 --rate 10834 --load-for 40s --read-back-for 22s \
    --steps 0.04x6s,0.5x10s,1x12s,2x24s,2x22s@0.99,2x8s,4x12s,1x25s,1x1s,2x42s --faults-in 8 \
    --faults death:any@38s,death:any+any@40s,pause:any@12s,roll:1@5s,death:$(seq -s+ 5 12 235)@50s
```

Plain TCP moved 331 MiB/s at the median server, and 96 at the slowest. The hypervisor took 3% to 8% of the median server's time, and up to 60% of the worst one's.

## The table

Loads are multiples of Kestrel's, so they are half of the command's factors. An answer is *good* if it is right and takes under 2 s. A star marks the phases in which the subscribers' storm ran.
[2850](2850-where-the-time-goes.md#the-table) explains the columns, and [results/machines/240-b1045864](results/machines/240-b1045864) has the whole report, each second, each verdict, and a rehearsal on ten servers.

|phase|result|limit|servers done: half, 90%, last (s)|read, write, echo: p50 / p99 (ms)|good (%)|cores: nodes, tunnel, other, stolen, disk, idle (%)|loops: computing, kernel, queued, asleep (%)|a server sent: MB/s, packets/s|the last tenth|
|---|---|---|---|---|---|---|---|---|---|
|forming|5.7 s||4, 4, 4|||3, 2, 3, 3, 0, 90|2, 2, 1, 95|0.2, 1.1k||
|loading|276 GB in 42 s, 95% of the keys|9.9 s|63 were done, and the last was at 13%|-, 91 / 1057, 6.1 / 52||27, 11, 13, 7, 0, 43|21, 10, 12, 57|67, 15k|21 slower machines|
|0.02 \*|103k of 104k a second|7.2M||2.7 / 621, 11 / 960, 2.2 / 44|100|16, 9, 13, 9, 0, 53|15, 5, 9, 72|3.2, 11k|held up by subscriptions|
|0.25|1.26M of 1.30M|7.2M||3.9 / 478, 13 / 948, 3.5 / 104|97.1|14, 13, 18, 11, 0, 44|12, 6, 14, 68|9.7, 14k|24 slower, with 34% stolen|
|0.5|2.52M of 2.60M|7.2M||12 / 417, 30 / 1019, 10 / 131|97.4|14, 15, 20, 11, 0, 40|10, 7, 20, 62|18, 20k|23 slower|
|1|4.09M of 5.20M|7.2M||81 / 1644, 323 / 5570, 50 / 1065|78.7|20, 16, 19, 10, 0, 36|15, 9, 22, 53|28, 29k|22 slower|
|1, one Zipf law|4.47M of 5.20M|7.2M||30 / 6778, 71 / 8053, 21 / 259|85.7|17, 16, 20, 9, 0, 38|13, 8, 22, 57|30, 25k|18 slower, 5 with more work|
|1 again|4.61M of 5.20M|7.2M||69 / 5234, 249 / 5033, 46 / 755|79.8|19, 17, 19, 8, 0, 37|14, 9, 21, 55|32, 30k|19 slower|
|2|4.93M of 10.4M|7.2M||537 / 3339, 1174 / 6979, 254 / 2005|49.6|24, 18, 19, 8, 0, 32|20, 10, 22, 48|34, 30k|13 slower, 11 in their pods|
|0.5 after the surge \*|2% failed after 10 s|||15 / 5201, 43 / 10.3k, 10 / 283|80.3|17, 15, 21, 8, 0, 39|14, 8, 21, 58|20, 22k|18 slower|
|one death at 1 \*|noticed after 10.5 s; 0.51 of 1.64 GB in 41 s, unfinished after 147|1.3 s|none|80 / 1929, 350 / 6744, 38 / 784|83.2|27, 17, 21, 4, 0, 30|23, 10, 22, 44|38, 33k|all waited for their sources|
|two deaths at 0.5 \*|noticed after 10.3 s; 0.75 of 1.95 GB in 40 s, unfinished after 101|1.6 s|none|20 / 1300, 103 / 3959, 15 / 245|93.1|27, 16, 21, 5, 0, 31|24, 9, 23, 43|32, 31k|the same|
|a pause of 5 s \*|not noticed|||23 / 1053, 127 / 4664, 16 / 244|92.3|21, 15, 22, 5, 0, 37|18, 8, 22, 52|20, 24k||
|a rack dies at 0.5 \*|noticed after 10.7 s; 5.5 of 31.5 GB in 52 s|2.6 s|71, and the rest not by 90|344 / 4060, 526 / 8657, 28 / 780|64.8|28, 17, 22, 6, 0, 26|25, 10, 25, 40|29, 31k|all waited until the clients stopped|
|the same, with no clients|27 GB in 16 s|2.2 s||||||96, 11k||
|reading back|280 GB in 23 s, 99.1% of the keys|3.7 s|18, 19, and the last at 23%|26 / 271, -, 1.7 / 59||14, 9, 11, 5, 0, 62|12, 5, 8, 76|76, 12k|8 slower, 14 in their pods|

The limit of serving is one packet for each reply, at the 30,000 packets a second that the median tunnel could send. The other limits count only bytes: three copies in loading, and six bytes read for each that is rebuilt.

## The answers

1. **Not shown.** Half of Kestrel's load was served with 97% of answers good, and the whole load at 79% to 86%. The cluster was back 10 s after the surge.
   When the rack died, 102 s after two other servers, 15 stripes still had no slack. They halted, and 30 slots were refused. `safe-to-stop` rightly refused the rolling restart, so no restart was tested.
2. **The machines first**, since Kestrel's load needs about as many packets as a tunnel carries. **Then the product:**
   - A subscription to a pattern cost the masters times the slot ranges (full-1). Closed subscribers came back and stalled more links, until they caused a quarter of all packets (full-2).
   - The nodes' reports of that trouble filled the three controllers, which then called 13 healthy hosts silent or cut off (full-3). All pods were called congested, so each death took over 10 s to notice.
   - Stripes with no slack were repaired at less than their floor (full-4). A host that came back stopped its stripes one after another (full-5). Rebuilds fetched pages that they had (full-6).
3. **Serving waits for the network.** At the whole load a read stayed 0.13 ms in its node and took 81 ms, beside 50 for an echo. That is within twice its limit, and the loops slept for half of the time.
   **A rebuild waits for clients**, at over a hundred times its limit. So that is what to speed up. Because of the storm, this run cannot say what a fault costs by itself: [4850](4850-one-pod-rebuilds-under-load.md) measures that.

No node or controller crashed, no page was damaged, and memory peaked at 1.63 times the raw data. No subscriber missed or repeated one of 256,000 messages. [The storm of detours](2851-a-storm-of-detours.md) did not come back.
The Zipf step did not test the hottest key, whose loader got 36,000 answers a second of the 260,000 that it was to ask for. The cause was not found.
