# 2852 Twelve servers, after the storm was mended

Subject: machines. State: open.

The later build recovers from every overload, but each probation for lost packets causes one, and a rebuild under load still takes six times the limit. This run does not show that it is faster than 263d1270.

## The question

Does a pod with gigabytes a server and a robbed host still collapse, [as it did](2850-where-the-time-goes.md)? The later build is 51446d24 with [the detours' fix](2851-a-storm-of-detours.md), and has the new rebuilds, the new verdicts on sick hosts, and fewer lanes.

The setting, the limits and the columns are 2850's, on twelve other virtual servers. Each build ran once. **The two runs are not alike.** In the first, one host lost 35% of its time in calm. In the second none lost over 18% then, and the machines' memory had been touched before.

```sh
measure drill ... --memory 20GiB --zipf 0 --one-law --channels 1 --patience 15s --keys 3000000 --connections 200 --load-for 80s --read-back-for 10s \
    --steps 0.25x8s,1x20s,1x20s@0.99,1x6s,1.5x10s,2x10s,3x10s,0.5x8s,1x8s --faults death:any@120s,death:any+any@45s
```

263d1270 had `--faults death:any@60s --read-back-for 5s`. [results/machines/240-time](results/machines/240-time) has each second of both, as `12-later` and `12-again`.

## The table

|phase|result|limit|servers done: half, 90%, last (s)|read, write, echo: p50 / p99 (ms)|late: requests, echoes (%)|cores: nodes, tunnel, other, stolen, disk, idle (%)|loops: computing, kernel, queued, asleep (%)|in the node, read and write: p50 / p99 (ms)|sent by a server: MB/s, packets/s, resent (%)|the last tenth of the servers|
|---|---|---|---|---|---|---|---|---|---|---|
|**the later build**|||||||||||
|forming|0.87 s|-|2, 2, 2|-, -, -|-|4, 2, 1, 3, 0, 90|1, 4, 1, 94|-, -|0.34, 864, 0.031|-|
|loading|38.8 GB in 81.0 s, 98.0% of the keys|84.7 s|48, 57, at 72.1%|-, 45.6 / 734, 2.44 / 18.7|94.0, 0.81|27, 17, 3, 7, 0, 46|21, 13, 10, 57|-, 32.8 / 65.5|140, 10.4k, 0.003|1 called slow or absent, 1 in a pod with such a server; 7% stolen|
|0.25x|64.9k of 65.0k a second|1.02M a second|-|2.28 / 28.0, 6.85 / 64.0, 2.23 / 27.0|3.77, 1.64|9, 18, 3, 13, 0, 56|7, 6, 7, 80|0.032 / 0.51, 4.10 / 65.5|11.5, 17.1k, 0.005|2 slower; 31% stolen; 73% of the late requests|
|1x|211k of 260k a second|1.02M a second|-|32.0 / 5436, 239 / 7013, 15.1 / 2005|67.9, 44.3|26, 24, 2, 12, 0, 37|25, 13, 12, 50|0.13 / 524, 131 / 2097|52.0, 43.9k, 1.61|1 slower, 1 in a pod with such a server; 13% stolen; 16% of the late requests|
|1x, Zipf 0.99|265k of 260k a second; the cooler keys' reads took 6.98 / 3557, and writes 19.8 / 6476|1.02M a second|-|7.18 / 3557, 19.3 / 6140, 5.96 / 71.3|24.8, 4.55|16, 24, 3, 11, 0, 46|13, 10, 14, 62|0.064 / 262, 16.4 / 524|38.2, 39.5k, 0.26|2 in a pod with such a server; 13% stolen; 38% of the late requests|
|1x|260k of 260k a second|1.02M a second|-|5.41 / 37.7, 15.9 / 87.6, 5.28 / 31.2|10.3, 2.76|15, 24, 3, 9, 0, 50|12, 10, 13, 65|0.032 / 4.10, 16.4 / 65.5|36.2, 39.1k, 0.002|2 slower; 14% stolen; 43% of the late requests|
|1.5x|259k of 390k a second|1.02M a second|-|83.9 / 2902, 258 / 3423, 11.5 / 2005|81.1, 32.1|37, 26, 3, 6, 0, 28|40, 16, 10, 34|1.02 / 524, 131 / 2097|88.8, 47.2k, 1.91|1 slower, 1 in a pod with such a server; 5% stolen; 16% of the late requests|
|2x|322k of 520k a second|1.02M a second|-|194 / 6476, 566 / 7952, 50.1 / 2005|95.1, 72.5|41, 25, 2, 5, 0, 26|45, 16, 9, 30|2.05 / 524, 262 / 2097|103, 46.5k, 2.12|2 in a pod with such a server; 3% stolen; 18% of the late requests|
|3x|708k of 780k a second|1.02M a second|-|230 / 9127, 501 / 11.1k, 20.3 / 2005|89.1, 50.8|26, 24, 2, 10, 0, 37|26, 14, 14, 47|0.51 / 262, 131 / 1049|100, 42.8k, 1.54|1 slower, 1 in a pod with such a server; 13% stolen; 15% of the late requests|
|0.5x|223k of 130k a second|1.02M a second|-|14.7 / 9999, 259 / 13.6k, 3.06 / 394|58.1, 3.69|15, 22, 4, 7, 0, 51|13, 9, 12, 66|0.26 / 8.19, 65.5 / 1049|38.0, 29.6k, 0.49|2 with more work; 5% stolen; 56% of the late requests|
|1x|260k of 260k a second|1.02M a second|-|5.87 / 45.4, 15.5 / 367, 5.93 / 39.3|10.3, 3.87|15, 24, 4, 8, 0, 50|12, 10, 13, 65|0.032 / 2.05, 16.4 / 262|37.3, 39.2k, 0.002|2 slower; 18% stolen; 42% of the late requests|
|one death|4.17 of 5.71 GB rebuilt in 120 s|28.3 s for all|not, not, not|25.7 / 7248, 201 / 8791, 15.2 / 2005|68.0, 44.7|34, 26, 3, 6, 0, 32|35, 14, 12, 38|0.26 / 524, 262 / 2097|80.4, 48.6k, 1.15|2 in a pod with such a server; 2% stolen|
|1x, the same rebuild|257k of 260k a second|1.16M a second|-|10.8 / 6476, 77.1 / 7147, 8.72 / 2005|42.7, 24.8|21, 26, 3, 7, 0, 43|18, 12, 13, 57|0.064 / 4.10, 65.5 / 524|52.8, 48.9k, 0.51|1 slower, 1 in a pod with such a server; 3% stolen; 41% of the late requests|
|reading back|38.9 GB in 11.0 s, 99.6% of the keys|24.9 s|at 99.9%, at 98.8%, at 98.3%|9.04 / 27.8, -, 4.55 / 20.7|5.01, 1.22|16, 16, 4, 4, 0, 59|16, 7, 5, 73|0.51 / 4.10, -|380, 11.9k, 0.006|2 slower; 11% stolen|
|**263d1270, next on the same machines**|||||||||||
|forming|0.61 s|-|2, 2, 2|-, -, -|-|4, 2, 1, 1, 0, 92|2, 4, 1, 93|-, -|0.95, 1070, 0.42|-|
|loading|39.6 GB in 45.0 s, 100% of the keys|96.6 s|39, 43, 45|-, 42.5 / 155, 2.93 / 20.1|94.9, 1.00|34, 18, 3, 4, 0, 41|30, 15, 10, 45|-, 32.8 / 65.5|186, 9517, 0.005|2 unexplained; 5% stolen|
|0.25x|65.0k of 65.0k a second|909k a second|-|1.86 / 12.6, 4.95 / 21.0, 1.87 / 9.31|0.73, 0.19|10, 19, 4, 7, 0, 61|8, 6, 6, 80|0.032 / 0.51, 4.10 / 16.4|11.8, 17.5k, 0.001|2 slower; 15% stolen; 25% of the late requests|
|1x|260k of 260k a second|909k a second|-|5.34 / 31.1, 14.2 / 55.8, 5.18 / 24.8|7.95, 2.17|15, 24, 4, 7, 0, 50|13, 9, 13, 64|0.032 / 2.05, 8.19 / 65.5|37.0, 38.5k, 0.001|1 slower, 1 in a pod with such a server; 3% stolen; 35% of the late requests|
|1x, Zipf 0.99|260k of 260k a second; the cooler keys' reads took 5.44 / 38.3, and writes 13.6 / 52.4|909k a second|-|5.47 / 36.7, 13.3 / 51.4, 5.01 / 23.5|8.11, 1.73|15, 24, 3, 6, 0, 51|13, 9, 13, 65|0.064 / 16.4, 8.19 / 32.8|37.4, 38.7k, 0.003|2 slower; 14% stolen; 47% of the late requests|
|1x|260k of 260k a second|909k a second|-|5.08 / 25.7, 13.1 / 39.3, 4.95 / 21.0|6.16, 1.35|15, 24, 4, 5, 0, 52|13, 9, 13, 65|0.032 / 4.10, 8.19 / 32.8|37.2, 38.8k, 0.000|2 slower; 13% stolen; 37% of the late requests|
|1.5x|389k of 390k a second|909k a second|-|8.85 / 487, 24.9 / 684, 8.26 / 432|29.6, 15.2|19, 26, 4, 4, 0, 48|16, 12, 13, 60|0.032 / 2.05, 16.4 / 262|53.2, 51.6k, 0.15|1 called slow or absent, 1 in a pod with such a server; 4% stolen; 33% of the late requests|
|2x|504k of 520k a second|909k a second|-|23.5 / 2114, 103 / 2248, 19.1 / 1921|63.7, 48.6|23, 27, 3, 4, 0, 43|20, 14, 12, 54|0.064 / 8.19, 65.5 / 524|70.1, 58.8k, 0.67|2 unexplained; 4% stolen; 23% of the late requests|
|3x|718k of 780k a second|909k a second|-|102 / 3389, 283 / 3876, 31.2 / 2005|87.6, 59.8|26, 26, 3, 4, 0, 40|25, 14, 14, 47|0.26 / 8.19, 131 / 524|101, 56.1k, 1.02|2 in a pod with such a server; 2% stolen; 18% of the late requests|
|0.5x|192k of 130k a second|909k a second|-|5.14 / 8489, 19.9 / 8288, 2.80 / 15.9|41.7, 0.82|15, 23, 4, 5, 0, 53|13, 9, 11, 68|0.13 / 8.19, 65.5 / 524|31.3, 29.5k, 0.15|2 with more work; 3% stolen; 38% of the late requests|
|1x|260k of 260k a second|909k a second|-|5.80 / 422, 15.9 / 575, 5.64 / 306|13.9, 6.12|17, 24, 4, 6, 0, 49|15, 10, 14, 62|0.032 / 4.10, 16.4 / 524|40.1, 40.8k, 0.068|1 slower, 1 in a pod with such a server; 4% stolen; 51% of the late requests|
|one death|1.52 of 4.60 GB rebuilt in 60.0 s|19.8 s for all|not, not, not|36.7 / 2953, 135 / 9194, 13.6 / 2005|77.8, 38.0|46, 26, 3, 3, 0, 21|51, 18, 10, 20|2.05 / 524, 131 / 2097|99.2, 48.8k, 0.99|2 in a pod with such a server; 2% stolen|
|reading back|13.0 GB in 6.00 s, 32.8% of the keys|7.45 s|at 26.4%, at 19.3%, at 18.2%|15.3 / 114, -, 5.80 / 21.0|42.0, 1.38|35, 22, 3, 4, 0, 36|39, 12, 9, 40|1.02 / 8.19, -|349, 25.0k, 0.007|2 slower; 12% stolen|

No answer was wrong, of 69 and 45 million. The later build read back 99.6% of the keys, and 263d1270 a third. Neither got to the two deaths.

## What it shows

- **With no verdict in force, both builds hold 1x with 3.3 GB and 2,000 connections a master.** All answers came within 2 s, and a read took as long as an echo. So 2850's pod fell by its sick host, and not by its connections alone.
  One Zipf law cost nothing here, but among twelve servers its top key has only 14,000 requests a second, where Kestrel's would have 230,000.
- **The worst tail is now a probation with a takeover.** The robbed host was said to lose packets three times, though it resent 0.1% of them before the second verdict. Each time 97 data lanes were rebuilt, and it was let off 6 to 16 s later.
  The two verdicts under load each came within two seconds of a rise in it. They left 79% and 74% of answers good, and the pod was whole again 37 and 43 s later.
- **A death got a healthy host taken over too.** The verdict of lost packets came 0.3 s after the dead host's, on a host that had lost 4% of its time. The dead host was the robbed one.
- **A rebuild under load took 180 s, where the limit is 28.** That includes the second host's lanes. 263d1270 had done a third of its own in 60 s, which is the same pace, while it served 30% of the writes in time against 71%.
- **Detours** fell from 48,256 to 3,172.
- **Loading took 81 s against 45**, though half of the servers were done after 48 s. The robbed host's probation came in the first seconds, and its 130 lanes then moved back under that load.
- **The limit on bytes is too low.** 263d1270 loaded at twice what two seconds of plain TCP had promised. The test needs several streams, and more time.

## What stands in the way

1. The verdict of lost packets, which costs a takeover, is given to hosts that are robbed or are merely in a congested pod.
2. Degraded reads fill the tunnels. In the rebuild a server sent 80 MB/s and 49,000 packets, against 37 and 39,000 in calm.
3. Waiting requests are still run again at each event of their lane. `prefetch_woken` and `start_client_decodes` head the profile of a rebuild, where the loops compute three times as much as in calm.
4. 240 servers have not been tried since the storm was mended.
