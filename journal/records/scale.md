# Scale

> This is a record, as it stood at `75b45f2`. [docs/benchmarks.md](../../docs/benchmarks.md) has the present figures, and the tables in [results/](../results) may have been measured again since.

Kestrel Arcade has 240 servers. Stripewell has run as 1,000 nodes on one machine, and on **12, 48, 96 and 240 separate
machines**. There was only [one run on 240](#kestrels-whole-load-on-240-machines), with less data and a different set-up from the others.

| goal | on separate machines, over a tunnelled network |
|---|---|
| Histories right under partitions, pauses and power loss, on 12 machines | Met. |
| Histories right through the loss of a host and of a rack, at 12, 48 and 240 nodes | Met on 12, 48 and 96 machines. On 240, met for a host. A rack was lost only with the 240 nodes sharing 12 machines. |
| Throughput a machine at 240 at least 80% of that at 12 | Not measured at 240, and **missed** at 48: 65% at 16 deep, and 56% without pipelining. Redis kept 49% and 47%. |
| Kestrel's whole load on 240 machines, with a death under way | Held for 130 s, in one run: 3.99M reads and 1.19M writes a second, with no wrong answer. But 129,390 requests went unanswered, and living nodes were **evicted four times**. |
| At that load a node, no key out for 1 s | Met after a crash on 12 and 48 machines: 0.6 to 0.9 s. **Missed** after a host falls silent: 1.4 to 1.5 s. On 240, a stock client's longest wait was 15 s. |
| After a crash, reads back in 250 ms | **Missed:** 0.6 to 0.9 s, where a calm read takes 13 to 34 ms. |
| Read p99 during a host's rebuild, from 1 s after takeover, at most 3x the calm figure | Met on 48 machines: 1.5x in the median half second, and 2.7x at worst. **Missed** on 12 for the first 22 s, by up to 5.7x. |
| Rebuild time falls as the pod widens | Met: 42 to 43 s in a pod of 12 and 24 to 25 s in a pod of 24, under load. |

## On one machine

`cargo xtask measure failover rebuild fleet lanes` gives these, three runs each, on 32-core virtual machines over loopback.
Each link has the table, every run, and the cores that it had.

| goal | result |
|---|---|
| A node dies at Kestrel's load a node, with 1 GB each: no key out for 1 s | [Met](../results/failover.md): writes wait 0.26 s after a kill, and 0.71 s after a freeze. [A later commit](../047-the-layout.md#what-the-changes-since-cost), with 0.25 GB each: 0.11 s and 0.79 s. With 4 GiB and state directories, [**missed**](performance.md#nodes-that-come-back) in four of six pauses and deaths: up to 1.7 s. |
| After a crash, reads back in 250 ms | Met: 39 ms, and 101 ms on that later commit. |
| Read p99 in the rebuild at most 3x calm | Met in four runs of six: 2.6x in the median, and **3.8x** at worst. A series beside other work gave 1.3x to 5.0x. |
| A second death in mid-rebuild | Nothing lost. Some stripes had no slack for 3.4 s. Repairs then run at full speed, and read p99 was 6 to 15 times calm. |
| Full protection in 10 s at 24 nodes of 0.5 GB, falling as the pod widens | [Met](../results/rebuild.md): 1.7, 1.1, 0.64 and 0.44 s at 7, 12, 24 and 48 nodes. |
| 240 and 1,000 nodes: ready in 60 s, idle under 0.5% of a core a node, no false evictions, two kills survived | [Met](../results/fleet.md): ready in 1 and 2 s, idle at 0.32% and 0.22%. They held 1 GB in all, at 50,000 requests a second. |
| The cost of many small lanes | [From 16 stripes to 1,024](../results/lanes.md) on eight nodes: 0.05x more memory, and a third fewer operations a CPU second. The default there is 163. |

![Latency through a kill](../results/failover-kill.svg)

![Time to full protection, by the width of the pod](../results/rebuild.svg)

## On separate machines

They are virtual machines (AMD EPYC, on shared hosts), joined by tunnels that run on their own cores. A server has 2 cores, 8 GiB
and one node, and a load machine has 4 cores. Three controllers share an etcd of three, on machines of their own.

**This network is far slower than a real one.** A read from an idle cluster takes 2.6 ms, and at Kestrel's load the tunnel takes more
of a server's CPU than the node does. The hosts steal a quarter of a core from a busy server, and up to a whole core from the worst. So Redis
was measured on the same machines, minutes later.

| servers | load machines | racks | pods | commit | data, at 6+2, in values of 100 B to 4 KB | resident a node |
|---|---|---|---|---|---|---|
| 12 | 3 | 6 | 1 | `9527ab3` | 22.7 GiB in 22.2M keys | 2.6 GiB |
| 48 | 8 | 12 | 2 | `9527ab3` | 91.0 GiB in 88.8M keys | 2.6 GiB |
| 96 | 24 | 12 | 4 | `2b78a88` | 39.3 GiB in 38.4M keys | 0.6 GiB |

The 96 could be had only once, before the cheaper writes and quicker repairs of `journal/027` to `035`. At these three sizes every answer was
checked, none was wrong, and every request was answered. [results/machines/](../results/machines) has the runs, with those of earlier commits,
and `cargo xtask measure render` draws the two charts below from them.

```sh
stripewell controller --listen 0.0.0.0:6999 --etcd $ETCD --nodes 48
stripewell node --controller $CONTROLLERS --listen 0.0.0.0:7000 --advertise cache1:7000 \
    --peer-listen 0.0.0.0:7100 --peer-advertise cache1:7100 --rack r1 --memory 7000MiB

# On each of 8 load machines, with a prefix of its own and the same START.
# For 12 servers: 3 machines, --keys 7400000 and --connections 80.
bench="stripewell bench --at cache1:7000 --prefix i1: --keys 11100000 --threads 2 --connections 30 --json"
$bench --phases load
$bench --phases run --loaded --start-at $START --duration 8s --pipeline 16 --zipf 0 > closed1.json
$bench --phases run --loaded --start-at $START --duration 45s --rate 130002 --interval 500ms > open1.json
$bench --phases verify --loaded

stripewell bench --merge open*.json --timeline
cargo xtask torture --at cache1:7000 --duration 30m --client-groups 32 --rate 4000 --cold-data 16    # until Ctrl-C
```

All of them had `STRIPEWELL_SECRET` and `STRIPEWELL_PASSWORD` set. At every size a server has about 240 client connections.

### Throughput

![Requests a second for each machine, beside Redis](../results/machines/machines-throughput.svg)

Redis is Debian's 7.0.15, as masters with no replicas. The keys are uniform, and 23% of requests are writes.

| a machine's throughput, over that at 12 | Stripewell, 16 deep | Redis | Stripewell, no pipelining | Redis |
|---|---|---|---|---|
| at 48 | 65% | 49% | 56% | 47% |
| at 96, against one run on 12 with the same commit and data | 70% | 64% | 53% | 53% |

So the goal of 80% is missed, and Redis, whose nodes share no work, misses it too. Redis's own figure at 12 varies by a third from one draw of machines
to the next, and at 48 there were fewer load machines for each server, which may have held Redis back most. So this does not show which of the two scales better.

**What limits it** appears to be the tunnel, and the slowest machine (`journal/038`). At 48, a saturated node used 0.43 of a core at 16 deep and 0.25 without
pipelining, and a controller 0.08. A tunnel took about 0.4 of a core at any load, but without pipelining it moved a third fewer packets at 48 than at 12,
and half as many for Redis. And every server gets the same share of the keys, so all wait for the one that has most CPU stolen.

In open loop, with Zipf keys, a connection sends whatever has gathered, and the tunnel matters less. This is read p99, over one run of 8 s:

| requests a second a node | 12 machines | Redis | 48 machines | Redis | 96 machines | Redis |
|---|---|---|---|---|---|---|
| 21,667, which is Kestrel's | 50 ms | 28 ms | 89 ms | 61 ms | 107 ms | 74 ms |
| 1.5 times that | 69 ms | 40 ms | 114 ms | 96 ms | 157 ms | not run |
| twice | 83 ms | 52 ms | 166 ms | 380 ms | not run | not run |
| three times | 105 ms | 60 ms | 3.3 s | 2.5 s | not run | not run |

The most that was reached on the 96 is 3.1M requests a second in open loop and 3.9M saturated. Kestrel's whole load is 5.2M.

### Deaths at Kestrel's load

The load is 21,667 requests a second a node, in open loop, with Zipf keys, and half of that when a rack is lost. The rack goes after the
host has been rebuilt. Each row is one run, over tunnels, and the load was held in all.

![Throughput and p99 through the loss of a machine](../results/machines/machines-death.svg)

| servers | what is lost | longest read | longest write | read p99, calm and in the rebuild | protected again after |
|---|---|---|---|---|---|
| 12 | a process | 0.9 s | 0.8 s | 53 and 130 ms | 43 s |
| | a host, in silence | 1.4 s | 1.5 s | 54 and 105 ms | 42 s |
| | a rack of 2 | 4.9 s | 5.0 s | 29 and 143 ms | 80 s |
| 48 | a process | 0.6 s | 0.7 s | 88 and 120 ms | 24 s |
| | a host, in silence | 1.4 s | 1.5 s | 84 and 122 ms | 25 s |
| | a rack of 4 | 1.3 s | 1.3 s | 53 and 104 ms | 39 s |
| 96, with a quarter of the data a node | a host | 1.3 s | 2.4 s | 113 and 127 ms | 9.4 s |
| | a rack of 8 | 1.3 s | 3.6 s | 66 and 107 ms | 15 s |

The p99 is that of the median half second. A killed process's lanes had new owners within 0.1 s, and a host's after 0.5 s. The rest of
the wait is a queue of requests for pages that must be decoded first, at several slow round trips each (`journal/034`). No rebuild came near its rate limit.

**A larger cluster takes a death better.** More survivors share the rebuild, and the other pods have no part in it. No living node was evicted at these three sizes.

[`torture --at`](../../docs/testing.md#torture) ran through all of these, and passed, with the histories of 1,747 keys on 12 machines, 1,068 on 48 and 608 on 96. Each run ends by
reading everything back, and with a scrub. At 48, one load machine had been given only the addresses of the two dead nodes. So the rack was lost under seven eighths
of the load that was meant, and an eighth of the benchmark's keys were not read back.

**A silent rack can keep keys out for 10 s.** With six racks at 6+2, many stripes have two lanes in one rack, and silence alone
does not spend a stripe's last slack sooner (`journal/011`). With more racks than k+m, a stripe usually has one lane in each.

### Other faults

These runs had 12 machines, with two nodes each.
[`torture --at`](../../docs/testing.md#torture) checked the histories while a fault came every few seconds:

- **partitions** of a host, a rack, the controllers, or half of everything; one way only; between just two
  hosts; and from everyone but the clients;
- **pauses** of 0.5 to 5 s, of a host, a controller, or every node at once;
- **power loss** of a host, two hosts, a rack, a controller or all three. A silent one is cut off first, so
  that not even a reset comes back;
- **bad links**, with up to 300 ms of delay, or 20% of packets lost and others reordered or doubled.

| commit | time | faults | servers' clocks | requests answered | keys checked | verdict |
|---|---|---|---|---|---|---|
| `8b8ce71` | 11 min | 90 | as they came | 4.2M | 11,160 | passed |
| `8b8ce71` | 2.5 min | 8 | stepped up to 20 min apart, the controllers' too; no keys with expiry | 0.6M | 1,559 | passed |
| `3a66706` | 7 min | 59 | as they came | 2.9M | 7,695 | passed |
| `3a66706` | 8 min | the same 59, and 4 more | stepped 2 s apart for those 4, with `--clock-error 2500ms` | 2.0M | 5,292 | passed |

The first run with clocks 2 s apart gave no verdict, through a fault of the checker (`journal/020`).

One trial run went beyond m failures: a rack lost power while a host was still being rebuilt, which made three failures in ten
stripes. Their 546 lost slots were refused and named by `status`, and no answer was wrong, as promise 4 has it.

### Many nodes to a machine

This is no stand-in for more machines, since a pod is counted in hosts, and a node then had all of it as peers (`journal/021`). But it checks histories at **240 nodes**. On 12 machines, at `9527ab3`, with next
to no data, a host and then a rack lost power, and each was rebuilt in 8 s. Requests waited up to 7.6 s. `torture --at` passed.

**Twenty nodes on each of these machines are too many.** All 240 are in one pod, with 9,000 connections a machine. A bulk load used up the machines' CPU, got
only 6,200 writes a second saved, and gave up when some had waited 15 s. But the cluster saw that it was congested: one living node was evicted, and no stripe halted.
Before `journal/030`, living nodes were taken for silent 455 times in three minutes here, and some keys were refused for two minutes.

## Kestrel's whole load on 240 machines

This is **one run**, at `bcef162`, and its raw records are not in the repository. The cluster had a 6+2 code, ten pods, twelve racks and one controller.
The machines were virtual, and joined by tunnels with a round trip of 2 ms when idle. Each had four cores, and ran both a node and one `bench`. Each `bench`
had one thread, one connection to each node and a million keys of its own, and sent 21,667 requests a second in open loop.

| | |
|---|---|
| data | 240M keys and 246 GiB raw, in **1.38x**. That is about 1 GiB a node, where Kestrel has 23. |
| load held for 130 s, through a kill and a silent host | **3.99M reads and 1.19M writes a second.** A node took 0.37 of a core (0.21 to 0.48). |
| answers | 673M were checked, and none was wrong. **129,390 requests went unanswered.** A stock client's history was linearizable. |
| reading everything back | The results of 239 of the 240 `bench` processes were collected, and they found every key. |
| that stock client's latency | Reads took 28 ms, with a p99 of 139 ms. Writes took 70 ms, with a p99 of 365 ms. The longest wait was **15 s**. |
| `bench`'s own read p99 | 0.7 s at first, and **3.5 s before any fault**. That `bench` sent 128 requests for each round trip on a connection, too few for a hot key. [It no longer does](../085-the-benchmarks-own-queue.md). |
| living nodes evicted | **Four times in those 130 s.** Each was back within 3 s, and each was rebuilt in full. |
| protection | Not full for 108 s. One false eviction and the kill met in a pod, and left 32 stripes with no slack. |

So the cluster carries the load and answers correctly at this size. The run does not show good latency there, and it shows that the failure detector
makes mistakes ([journal/052](../052-240-machines-and-large-nodes.md)).

## Nodes of 20 GiB

This too is one run at `bcef162`, on the same kind of network and at the same load a node. Eight machines at 4+2, each also running a `bench`, held 100M keys
in all, with 20 GiB resident each (1.53x). Every answer was right.

| fault | what followed |
|---|---|
| a kill | Read p99 went from 50 ms to 1.4 s for ten seconds, and was 0.2 s for twenty more. The cluster was protected after **180 s**. Event loops were 70% to 97% busy. |
| then a pause of 5 s | Read p99 was over 1.5 s for twenty seconds. **After 380 s the rebuild was at 91%**, and down to 18 MiB/s under load, with one survivor losing a third of its CPU to its host. The woken node had dropped its 22 GiB, and stood empty throughout. |
| 100 ms of delay at one node | The whole cluster's p99 rose about tenfold for as long as it lasted. `status` said `protected`, and the log said nothing. Such a node is [now routed around](../../docs/design.md). |

That run is from before a node could catch up or keep its lanes in a state directory. The next section repeats it.

## A death at a real size

The load is Kestrel's 21,667 requests a second a node, to keys of Zipf popularity. In every run under load, each answer was right and each key was read back.

| goal | one machine | separate machines, 20 GiB a node |
|---|---|---|
| Read p99 in the first ten seconds after a kill, with 2 ms or more a round trip: 3x calm | **Missed:** 4.0x with 10 GiB a node. With 2 GiB it was 3.1x, where `4562f9e` had 4.5x. | **Missed:** 46x, which is 550 ms against 12 ms. It was 1.4 s against 50 ms. |
| Read p99 in the rest of the rebuild: 2x calm | Met: 1.6x, in a rebuild of 38 s. | **Missed:** 4.6x, which is 55 ms. |
| CPU for each GiB rebuilt at 4+2: 3 s | **Missed:** 6.0 s with 2 GiB a node, of which 5.4 s on the event loops. Run in turn with `4562f9e`, it was 5.9 s against 9.9 s. The goal was set on a machine where a rebuild then took 6.6 s. | Not measured apart from the load. |
| A host of 32 GiB in Kestrel's layout protected again in 20 s | **Missed:** 4.0 s for 2 GiB in a pod of 24 at 6+2, which **extrapolates** to 63 s. | 141 s for 20 GiB in a pod of 8 at 4+2, where it was 180 s. |
| An `MGET` of 5,000 cold keys | 0.29 s | |

**One machine** is `cargo xtask measure recovery`, one run each on a quiet virtual machine of 32 cores. The commit is `288abea`, with `--node-gib` 10, 2 and 6.
The `MGET` and the comparisons with `4562f9e` are of an earlier build of the same repair code. For the latencies, a relay puts 2 ms or more between the nodes, and calm p99 was 3.8 ms.
Clients bypass it, so 2 ms is added to both sides of the ratio. The pod's 24 nodes and their load saturated the machine, so its time says little of 24 machines.

**Separate machines** is one run of `9d9e0f3` on eight of them, with eight cores each, at 4+2, with `--state-dir` and no TLS. Each also ran a `bench`, and they held 100M keys.
**Their tunnels cost CPU, and a millisecond or more a round trip**: a calm read took 4 ms. A survivor sent at most about 120 MiB/s. Most of the first ten seconds' tail is the
queue that builds during the failover, which took two seconds to drain; from then on p99 was 184 ms ([journal/056](../056-large-nodes-on-separate-machines.md)).

The same cluster, under the same load and over the same tunnels, had these faults first. A whole rebuild sent 82 GiB.

| | goal | `kill -9` and a restart | a pause of 5 s |
|---|---|---|---|
| protected again, after the signal or the waking | 5 s | Met: 2.1 s | Met: 1.0 s |
| replays, of a rebuild's traffic | | 0.03% | 0.11% |
| the rebuild that was abandoned, with the slow scrub | | 0.34% | 2.4% |
| both together | 2% | Met: 0.4% | **Missed:** 2.5% |
| the longest wait of any key | | 1.4 s | 2.0 s |

The rebuild starts at once, so that protection is never later for the hope that a node comes back. The quicker a whole rebuild is, the larger a share of it a pause costs:
[16% to 24% on one machine](performance.md#nodes-that-come-back).

## Slow nodes and the first seconds

Eight virtual machines of eight cores held 50M keys at 4+2, which is 10 GiB a node, with `--state-dir` and no TLS. They also ran the eight `bench` processes, each at Kestrel's 21,667 requests a second
with `--threads 1 --connections 16`. **Their tunnels cost CPU, and a millisecond or more a round trip**: a calm read took 5 to 6 ms, and calm write p99 was about 38 ms.
Every answer was checked. None was wrong, no request went unanswered, and every key was read back.

| | goal | result |
|---|---|---|
| two flat-out bulk loads, of 206,000 and 248,000 writes a second for 4 and 3 minutes | no eviction or probation | Met. |
| ten calm minutes | no eviction or probation | **Missed.** No node was taken for silent, but one was put on probation for 4 s, after answers of 53 ms. That kept a key out for 2.4 s, and protection was not full for 6 s. |
| longest wait of any key after `kill -9` | 0.1 s | **Missed:** 1.5, 2.0 and 4.6 s. The lanes had new owners in under 0.2 s. |
| after a freeze of 3 s | 0.3 s | **Missed:** 1.6, 3.2 and 3.9 s. The node was evicted in 0.3 s. |
| after a host falls silent for 6 s | 0.3 s | **Missed:** 2.2 and 2.8 s. The node was evicted within 0.3 s. |
| in a restart by `SIGTERM`, of each node in turn | 0.3 s | **Missed:** 0.3 to 0.9 s for seven nodes, and 2.1 s for one. Protection was back in 0.1 to 0.4 s. |

Most of the wait after an eviction is the queue that the heirs work off while their keys are cold. With one slow node, the goal is a write p99 under twice calm within 3 s. It is **missed** in both cases:

| one node | on probation after | write p99 from 3 to 6 s | from 6 to 20 s | in the rest of the rebuild | longest wait | protected again after |
|---|---|---|---|---|---|---|
| has 100 ms of delay | about 1 s | 193 ms, or 5.0x calm | 9.5x | 2.7x | 1.6 s | 116 s |
| is stopped for 200 ms in every 225 | 1.4 s | 2.9 s, or 77x calm | 4.4x | 2.5x | 4.8 s | 130 s |

The stopped node was first evicted as silent, and given most of its lanes back, so its keys changed owners three times. A slower rebuild does not meet the goal either.

Each figure is one run, and the load ended a few seconds before each rebuild did. The first bulk load is of `152f00ae`. The freezes and slow nodes are of `e5330127`, apart from changes to how a node restarts.
The rest is of `fdce3cb9`, which mends two faults in restarts that these runs found ([journal/057](../057-slow-nodes-on-separate-machines.md)).

## How far a cluster can grow

Slots are assigned to lanes once, and growth moves whole lanes. So a cluster can grow until its nodes have too few lanes to be
even. At ten data lanes a node, slots and memory are still within 10% of even (`journal/031`). This is arithmetic, for the default `--stripes` at 6+2:

| formed on | data lanes | grows, at ten a node, to | |
|---|---|---|---|
| 12 nodes | 960 | 96 nodes | 8x |
| 48 | 4,092 | 409 | 8.5x |
| 240 | 16,380 | 1,638 | 6.8x, or 8x at up to 12% from even |
| 960 | 16,380 | 1,638 | 1.7x |

There are 16,384 slots, so no cluster has more data lanes than that. `--stripes 2730` gives them all to a cluster of any size.

That has a price while the cluster is small. Here it is on 12 machines, at `3a66706`, with 6.15 GiB raw:

| `--stripes` | lanes a node | raw data a lane | memory | requests a second a machine, 16 deep |
|---|---|---|---|---|
| 130, the default at the time | 87 | 8.5 MB | 1.38x | 59.6k (57.3 to 66.8) |
| 2,730 | 1,820 | 0.4 MB | 1.45x | 45.1k (43.3 to 48.5) |

**Eightfold growth was tried**, on the same machines: 84 nodes joined 12 at once, with 2 GiB stored and `torture --at` running.
In 4.8 s, 918 lanes moved. No node was evicted, no request had an unknown outcome, and every key read back right. Each node ended
with 8 or 9 data lanes, and 10 or 11 in all. With only 22 MiB raw a node, the processes' own memory then made the ratio 1.86x.

## Kestrel's 6 TB on 240 servers

Run **`stripewell server` with its defaults, which are four nodes of 14 GiB, at 6+2, in the default pods of 24, with ten racks or more**, and three
controllers on an etcd of three ([sizing](../../docs/sizing.md#memory)). One node would carry the load, but four rebuild with four threads, and a crash costs a quarter as much.
The figures below are of one node a server, from before nodes had [few peers](../089-few-peers.md). Four to a machine then gave 57% of the throughput,
with 44 peers each (`3a66706`). They now have 8, which has not been measured on separate machines.

| for each server | measured on 12 small machines | measured on 48 | extrapolated to Kestrel |
|---|---|---|---|
| peers | 11 | 23 | 8 |
| raw data | 1.9 GiB | 1.9 GiB | 23.3 GiB, which is 12 times as much |
| memory over raw data, as loaded, and after rewrites and rebuilds | 1.37x and 1.40x | the same | 32.6 GiB at 1.40x, and 39.6 GiB at the promised 1.7x. [Writes may fill](../../docs/sizing.md#memory) 42.6 GiB. |
| requests a second | 21,667 | 21,667 | the same |
| the node's CPU at that load, without the tunnel | 0.37 of a core | 0.33 | somewhat more, with more data and perhaps more clients |
| network at that load, in and out | 23 and 35 MB/s | 22 and 34 MB/s | the same |
| sent by each survivor to rebuild a server, by arithmetic | 1.4 GiB | 0.7 GiB | 8.5 GiB |
| time to full protection, under load | 43 s | 25 s | 17 s if the network and the CPU let it reach 512 MiB/s, which is a busy node's limit; [measured rates](#a-death-at-a-real-size) give more |

The whole fleet then takes 8.4 TB, against 18 TB for three copies before their overhead.

What the extrapolation rests on, and has not been shown:

- **That ten pods have the latency and the headroom of one.** No stripe spans pods, so nodes talk only within their own, and a node's cost at Kestrel's load did not grow from one pod
  to ten. But the run on 240 machines had long waits and false evictions, and from one pod to four a machine's peak throughput fell by a third to a half. The evidence points to the tunnel and the shared hosts; a real network was not tried.
- **That a node of 32 GiB behaves like one of 2.6 GiB.** Its lanes would be 370 MB, against 25 MB here. Eight [nodes of 20 GiB](#a-death-at-a-real-size) answered
  correctly, but took over two minutes to rebuild. Large nodes and many machines were never tried together.
- **That Kestrel's keys are spread like these.** Each load machine had hot keys of its own, so at Kestrel's load none had more than about 7,000 requests a second.
  All of one hot key's traffic goes to one node, however large the cluster.
