# 1074 A surge on ten real servers

Subject: machines. State: open.

Ten servers hold Kestrel's rate through a pause and a death, and serve three times that rate in a surge, but little of the excess is refused, and once it took 17 s to drain.

## The questions

One machine gives 960 nodes only a 400th of Kestrel's load, on links with a steady rate. It cannot tell these:

1. At 21,667 requests a second a host, with real jitter, does goodput hold at several times that load, and come back after it?
2. Is any living host replaced or put on probation meanwhile?
3. How many cores does a host with four nodes need for that rate, with its tunnel and a loader? That sizes the run on 240 machines.

Pods share no traffic, so the smallest cluster that can tell is one pod at 6+2: ten servers, with three controllers and eight loaders on machines of their own.

## The runs

Each server had 8 cores, four nodes and 300,000 keys. **Tunnels join these virtual machines, and cost CPU and 2 ms a round trip, so every figure is slower than on a real network.**
Plain TCP moved 173 MiB/s a host in the first run, and 196 in the second, which was on other machines. [results/machines/10-surges](results/machines/10-surges) has each half second.

```sh
measure drill ... --nodes 4 --memory 24GiB --racks 10 --keys 300000 --threads 3 --connections 12 \
    --steps 0.5x8s,1x10s,1.5x8s,2x8s,3x8s,4x15s,1x5s,1x15s --faults pause:3@20s,death:4@40s
```

1x is 217,000 requests a second. A cell is the good answers a second, and their share of the requests that ended. No answer was wrong, and every key was read back.

||first run, 9af9b760|second run, 90e3fb60|
|---|---|---|
|1x|217k, 100%|217k, 100%|
|2x|404k, 91%|430k, 100%|
|3x|618k, 98%|626k, 99%|
|4x|724k, 91%|644k, 83%|
|1x, from 5 s to 20 s after that|216k, **93%**|217k, 100%|
|a pause of 5 s|100%, longest wait 1.9 s|100%, 2.0 s|
|a silent death|100%, 1.5 s, protected after 20 s|100%, 0.9 s, 16 s|
|living hosts put on probation|one, at 1.5x|one, in calm|

## The first run's two misses

**A host was said to lose packets**, though no server resent over 0.1% of them. Waits of 100 ms were common all over the pod by then. Its lanes were taken over, and that began the overload at 1.5x.
[960 nodes on one machine](1073-960-nodes-get-through.md) had given the same verdict. A dropout now counts only if it is twice the pod's widespread hiccups, which is the rule for slowness.
The second run's probation was of another kind, and true: that host was losing 43% of its time to the hypervisor, and no other over 11%.

**Writes queued for up to 25 s**, while reads were refused and recovered at once. The loaders send writes on connections of their own. A connection that only writes is [spared as a bulk load](910-how-long-a-request-may-queue.md) if its pieces average over 2 KiB,
and a surge makes an application's pieces that large. That cause is a guess. The second build judges a connection by its first 64 pieces instead.
**That change was not kept**, since nothing shows that it works: the second run refused only 13,500 requests, so it hardly came into play, and two short surges without it had also recovered in time.
So the second run does not show that this miss is mended.

## What else was found

- **A network that queues and loses nothing hides an overload.** In the second run 2.6 million attempts timed out. The tunnels resent 0.1% of packets, which is no [strain](791-one-rule-of-admission.md), and replies lay in the nodes' sockets, up to 14 MB a host in the short surges.
- **Thin connections cost far more.** In one run each server also played a loader, with 14,400 connections in all, so that nearly every request had a packet to itself. The tunnels were then full at 1x, with half of the cores idle.
  At 2x goodput fell to 43% of its best, and at 1x afterwards only 92% was good. Probably a refusal saves nothing where packets are scarce and bytes are not.
- A host needs three to four cores at 1x, its tunnel included.

**Test.** `dropouts_make_a_host_lossy_only_if_its_pod_queues_for_far_less`.
