# 972 Ten real hosts again

Subject: machines. State: open.

On separate machines a pause or a death keeps keys waiting for under a second, but a rebuild is no gentler than in 0.1.0, and living nodes are still put on probation.

## The questions

They were tuned on one machine, with load and links divided by 20 or more. That cannot give ten hosts 21,667 requests a second each, with cores of their own, 11 GiB of data, and a network with real jitter.

1. Does goodput hold when the load rises to several times Kestrel's, and come back after it?
2. What do a kill, a pause, a restart and a silent death cost, beside 0.1.0 on the same machines? [133](133-real-size-and-240-machines.md) missed most of its goals.
3. Are living hosts still put on probation, and if so, why?

Pods share no traffic, so the smallest cluster that can tell is one pod at 6+2: ten servers, with loaders and a controller on machines of their own.

The first question was not put, since it was to wait until [960 nodes had passed on one machine](970-drills-and-960-nodes-on-one-machine.md).

## The run

Ten servers of 8 cores each had two nodes and 11.5 GiB raw. Eight loaders offered 217,000 Zipf requests a second, and three controllers ran on etcd. 0.1.0 ran first and then d2c1f53c, **once each**, on the same virtual machines.
**Tunnels join them, which cost CPU and 2 ms a round trip, so every figure here is slower than on a real network.** Plain TCP moved 75 MiB/s a host before the first run (64 to 215), and 104 before the second (59 to 172).
The hypervisor took up to 37% of some server's time. [results/machines/10-again](results/machines/10-again) has each half second, and the controller's log.

```sh
measure drill ... --nodes 2 --memory 28GiB --racks 10 --keys 11250000 --threads 2 --connections 16 --steps 1x10s,1x10s \
    --faults kill:1@40s,restart:2@40s,pause:3@45s,crash:4@45s,death:5@240s,replace:5@10s,pause:6@15s
```

Of 58 and 85 million answers none was wrong, and all 112.5 million keys were read back each time. Cells are 0.1.0, and then d2c1f53c.

|fault|longest wait, s|pod time lost, s (in an act of)|protected after, s|
|---|---|---|---|
|`kill -9`|0.62, 0.52|0.2 (3), 1.6 (40)|0.3, 6.2, with a probation's lanes still coming back|
|a planned restart|0.76, 0.37|0.35 (5), 0.8 (6.5)|0.3, 2.3|
|a pause of 5 s|3.8, 0.56|2.7 (8), 4.2 (45)|5.9, **23.5**|
|the same while a host fills|3.0, 0.80|2.8, 1.2 (15)|6.1, 7.1|
|down for 5 s|2.1, **4.3**|2.2 (10), 3.2 (23.5)|10.2, 7.1|
|a silent death|4.1, 0.75|28 (170), 32 (208)|125, **157**|

The restart's time to protection is from the log, and the others from `status`. 0.1.0's wait of 4.1 s came after its rebuild, while lanes moved.

No goal of [880](880-roll-calls.md) for waits or pod time is met. Pod time says little here: between faults read p99 was 21 ms, and in calm 0.1.0 already lost 26 ms of it each second.

A silent host's parities were replaced after 0.14 s and its owners after 0.21 s, against 0.49 s for both. In the first ten seconds the longest wait was 0.57 s, against 1.17.
But read p99 was 65 ms for both over the whole act, and in the rebuild's median half second 54 ms against 46. **So pacing gained nothing here, and protection came a quarter later.**
By plain TCP's median, the links' floor was 100 to 140 s. Two seconds of it measure that poorly, since the busiest host then sent faster for minutes.

## What was found

- **The probation follows stolen time.** Two seconds into the calm, a parity node was called slow for answers of 20 ms, "because its network delays them". Its host was losing 27% to 37% of its time to the hypervisor, and no other over 16%.
  The tunnel runs on those cores, which would explain why the node's own timers seemed prompt. So the verdict was true. But its parities were rebuilt elsewhere, so the cluster was repairing for 27 s, and lost four times as much pod time in calm. 0.1.0 had no probation, but called a living host cut off in mid-rebuild.
- **A pause put a node on probation**, 0.2 s in, for answers of 51 ms. It then kept its parities away until 8 s after it woke, and lanes were still moving 45 s after the pause. Why one stall counted as slowness is not known.
- **After the crash, one node was short of bandwidth for 4 s**, and refused about 12,400 requests. A failover is promised not to be refused.
- **The check of messages counted 5 of 88,614 as missed, probably in error.** It took the lowest number that a connection heard for the start of its subscription. But a paused node publishes a message after its client has given up and both ends have connected again.
  On one machine, four pauses gave one such count, and four restarts or crashes none. The check now starts at the answer to `PSUBSCRIBE`. It then counted none in twelve pauses. The five cannot be judged again, since only counts were kept.
