# 3203 The pod on a quiet machine

Subject: machines. State: open.

With no tunnel and no stolen time, a pod at Kestrel's whole load answers about 99.9% of requests within 20 ms in calm. **Beside a sick host it misses that, as Valkey does**, because that host's own keys stay late.

## The question

[On separate machines](3200-one-pod-beside-valkey.md) even echoes were late, so those runs measured the machines. What is left when they are not?

## The setting

One virtual machine of 32 cores ran nothing else, and lost no time. Twelve servers in network namespaces shared 22 cores, with links of 10 Gbit/s. Eight loaders offered 260,000 requests a second under one Zipf law, on 2,000 connections to each master.
Stripewell was 1c537b7e with thin LTO, and held 1.1 GB a server. Valkey 9.1, with two replicas, held half of that. They took turns, three times. **The machine was 83% to 95% busy**, a quarter of it in the loaders' spinning, so a process often waits for a core: an echo's p99 was 2 to 5 ms.

```sh
measure drill-here --hosts 12 --loaders 8 --link-mbit 10000 --records DIR -- --memory 6GiB --one-law --channels 1 --connections 250 \
    --steps 1x4s,1x12s --keys 1000000 --faults stutter:5@20s,lossy:8@15s,death:0@30s
```

Valkey had `--valkey FILE --nodes 3 --keys 500000`, and 10 s of each sickness.

## The runs

Each cell has the three runs in order. *Late* is over 20 ms. No more than 0.03% of the echoes were late in any of these acts.

|act|late (%)|at the victim|elsewhere|read p99, p99.9 (ms)|write p99, p99.9 (ms)|
|---|---|---|---|---|---|
|**Stripewell**||||||
|calm|0.09, 0.39, 0.08|||8, 11, 9; 18, 33, 17|12, 15, 13; 22, 42, 24|
|stutter, the first 5 s|10.2, 4.4, 8.4|51, 34, 52|7.1, 1.8, 5.3|235, 67, 242; 375, 172, 898|254, 91, 346; 424, 206, 1061|
|stutter, the next 15 s|4.5, 5.3, 3.6|46, 47, 47|1.5, 2.2, 0.21|161, 154, 114; 549, 455, 239|194, 190, 139; 696, 554, 300|
|its cure, for 7 to 9 s|2.8, 4.3, 2.3|2.3, 0.74, 2.6|2.8, 4.4, 2.3|45, 71, 32; 164, 192, 128|65, 91, 44; 292, 241, 156|
|lossy, after 5 s|0.78, 0.67, 0.56|6.2, 5.0, 5.1|0.05, 0.33, 0.21|15, 14, 12; 216, 211, 211|20, 20, 19; 221, 212, 213|
|a death: 1.5 GB in 7.9, 12.3 and 8.9 s|16, 14, 13|100|16, 14, 13|143, 179, 110; 346, 520, 275|182, 225, 141; 417, 587, 344|
|**Valkey**||||||
|calm|1.01, 0.04, 0.03|||20, 6, 6; 57, 16, 15|20, 6, 6; 56, 16, 15|
|stutter, after 5 s|3.3, 2.6, 3.0|39, 38, 44|0.61, 0.01, 0.01|96, 77, 102; 251, 204, 296|93, 78, 101; 250, 204, 298|
|lossy, after 5 s|0.68, 0.49, 0.56|4.7, 4.8, 4.8|0.25, 0.03, 0.12|14, 7, 10; 211, 212, 212|13, 6, 9; 211, 211, 211|
|a death: served again in 3.3, 3.3 and 4.1 s|6.3, 7.7, 6.3|100|3.5, 3.6, 2.5|||

Stripewell gave 73 million answers under traffic, none of them wrong, and all 12 million keys were read back each time. **Valkey lost an acknowledged write in one of its three runs**, as asynchronous replication may.

## What it shows

- **A probation spares the neighbours, and not the host's own keys.** Once its parities had been replaced, the other hosts went from 2–7% late to 0.2–2%. But nothing had been rebuilt after 20 s of stutter, and half of its own requests were still late. A twelfth of the keys at 47% is 4% of all, forty times the goal.
  [3100](3100-a-cure-no-dearer-than-the-illness.md) waits on purpose, since a takeover on separate machines cost more than the sickness. A sickness of minutes was not tried here.
- **Loss of 5% brings no verdict**, and 5% of that host's requests then wait for TCP's 200 ms. That alone is five times the goal.
- **A rebuild on full cores makes one request in seven late**, for about ten seconds.

So 99.9% beside a sick host needs its keys to be served elsewhere within a second or so, and at no cost to the others. Neither a paced move nor a takeover with cold pages does that.
