# 1075 Kestrel's layout on 240 machines, again

Subject: machines. State: open.

960 nodes answered 97% to 99% of Kestrel's load in time, served 8 million a second in a surge, and gave no wrong answer of 1.76 billion, but the highest rate with 99% good was three quarters of Kestrel's.

## The questions

[One machine](1073-960-nodes-get-through.md) has shown 960 nodes at a 400th of the load, and [ten servers](1074-ten-servers-at-kestrels-rate.md) one pod at the whole rate. Neither has both, and [the last such run](133-real-size-and-240-machines.md) collapsed.

1. Do 240 servers of four nodes hold 4M reads and 1.2M writes a second, with every answer right? If their tunnels cannot carry that, what is the highest rate that holds?
2. Does a surge to twice that load end without a collapse?
3. What do a pause, two deaths and the start of a rolling restart cost under load, with three controllers that each hear 960 busy nodes?

The size is the question, so no smaller cluster will do. The loaders get machines of their own, since a tunnel that carried both a loader and a server was full at 1x.

## The setting

240 servers of 5 cores each had four nodes at 6+2, in 12 racks. There were three controllers on etcd, and 200 loaders of 3 cores, each with two connections to every master, its own Zipf law, and one channel of messages.
They held 48 million keys, which is 0.2 GB a host and not Kestrel's 25. The build was 90e3fb60, which has [one change that was not kept](1074-ten-servers-at-kestrels-rate.md).

**Tunnels join these virtual machines, and cost CPU and 2 ms a round trip, so every figure is slower than on a real network.** Plain TCP moved about 135 MiB/s at the median host, and 30 to 59 at the slowest. Kestrel's load is up to 56.
The hypervisor took 7% of the median server's time, and 30% to 57% from four to six of them.

```sh
measure drill ... --memory 16GiB --keys 200000 --threads 1 --connections 2 --channels 1 STEPS
```

Each drill ran once, on a new cluster. An answer is good if it is right and comes within 2 s. [results/machines/240-again](results/machines/240-again) has each half second, and a controller's logs.

## Raising the load

`--steps 0.1x15s,0.25x12s,0.5x12s,0.75x12s,1x20s,0.5x5s,0.5x10s`. The cluster formed in 1.9 s.

|offered a second|good reads|good writes|good|read p99|write p99|
|---|---|---|---|---|---|
|0.52M|0.40M|0.12M|100%|20 ms|50 ms|
|1.3M|1.00M|0.30M|99.9%|38 ms|79 ms|
|2.6M|1.99M|0.59M|99.4%|144 ms|285 ms|
|3.9M|2.98M|0.89M|99.2%|267 ms|449 ms|
|**5.2M, Kestrel's**|3.96M|1.15M|**98.7%**|713 ms|998 ms|

## A surge and faults at Kestrel's load

`--steps 0.25x12s,1x15s,2x15s,1x5s,1x15s --faults pause:3@20s,death:4+5@60s,roll:2@20s`

||good reads|good writes|good|
|---|---|---|---|
|0.25x, just after loading|0.99M|0.29M|98.6%|
|1x|3.87M|1.15M|97.3%|
|2x|6.61M|1.47M|84.5%|
|1x, from 5 s to 20 s after that|3.93M|1.12M|**95.3%**|
|a pause of 5 s|3.94M|1.13M|97.5%|
|two silent deaths|3.92M|1.11M|96.8%|

31 million requests were refused with `OVERLOADED`, and 4.7 million were given up. Some requests waited 70 s. **The deaths took 122 s to repair, so `safe-to-stop` never let the restarts begin.**

## Faults at half of it

`--rate 10834 --steps 0.5x10s,1x15s --faults pause:3@20s,roll:2@20s,death:4+5@90s`, with clients that give up after 60 s and not 8. Before the faults, 99.0% was good.

||good|read p99|longest wait|
|---|---|---|---|
|a pause of 5 s|99.7%|138 ms|16 s|
|two rounds of ten restarts, over in 27 s|99.7%|127 ms|10 s|
|two silent deaths, repaired in 30 s|99.8%|101 ms|22 s|

Here the two dead servers shared stripes. At Kestrel's load they shared none, so no stripe lost two lanes there.

## The check of answers

|drill|answers|wrong|keys read back at the end, of 48,000,000|living hosts called slow, silent or cut off|
|---|---|---|---|---|
|steps|245M|0|47,920,863|8|
|Kestrel's load|1,036M|0|47,998,811|6|
|half|478M|0|all|9|

No key was found missing. In the first two drills some were **not read**: all loaders read back flat out, nodes refused them, and a loader ends its sweep once a request has failed for 8 s. That is why the third drill's clients wait longer.
Of 2.0 million published messages, none was missed or repeated.

## What is left

- **The worst hosts seem to set the tail.** About 1% of answers can be late at a quarter of the load too. Of the 23 verdicts on living hosts, 19 were on hosts that lost 16% to 57% of their time. Their lanes went away and came back again and again.
  The loaders' records do not say which hosts the late answers came from.
- **A repair under load is slow.** 0.6 GB took 30 s at half the load, and 122 s at all of it. At that pace Kestrel's 25 GB a host would take hours. Every pod was often congested, so repairs had probably yielded to clients.
- Requests that wait for tens of seconds should have been refused. [Ten servers](1074-ten-servers-at-kestrels-rate.md) showed that too.
- A controller took 35% to 70% of a core, and 97% in the restarts.
