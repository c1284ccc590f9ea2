# 1061 A saturated host

Subject: failures. State: open.

A host that carries far more than its share and has a queue is waited for longer, which ends the repeated replacements of a hot host, but not the first if the queue forms at once.

**The problem.** [Congestion](138-a-congestion-that-narrows.md) is known by stalls that no two hosts explain. A hot key fills one host's link, and a hot group two. By its stalls alone that is a fault of those hosts, so they were replaced, and the load moved on to their heirs.

|option|verdict|
|---|---|
|Wait for any host whose links stall and recover.|A flapping link would hold up its stripes for ever.|
|Compare a parity node with other parity nodes.|A small pod has only those of the hot group.|
|Compare a host with its own past.|A load that grows slowly would never show.|
|**Compare its traffic with the median host's.**|Built. A faulty host carries no more than the others. Heartbeats now also tell what a node receives from its peers.|

The first three were reasoned. A host is *saturated* if it carries twice the median, its ticks are prompt, and it has a queue. Its stalled links are then excused for 10 s, and its silence for 3 s. It is not named as slow, or replaced at a roll call.
The test of the known bug had no traffic at all. Its hosts now carry three times their share, and the same stalls at an equal share still count as a fault.

## What failed

- **The first version waited for long waits at three moments.** It passed the scripts. On real processes the hot host was blamed 2.5 s before that evidence was in. One late heartbeat is now enough, since prompt ticks rule a pause out.
- **It called hosts saturated on a crowded machine**, where every node has long waits and one has the hot keys. That is why the ticks must be prompt.
- **It gave silence 10 s**, which a review found to weaken promise 3. A troubled pod already had 3 s.

## Measured

Ten hosts of one node had links of 50 Mbit/s with queues of 0.5 s, on a shared machine. For 15 s, 600 connections read or wrote values of 30 KB in one slot. Both builds ran side by side, six times.

||before|after|
|---|---|---|
|runs in which the hot host lost lanes|6|5, each at a roll call as the load began|
|verdicts against living hosts after that|7, in four runs|0|
|pod time lost, s|2.2 to 6.4|3.5 to 7.1|

So the map is steadier, and clients gain nothing: whoever has the hot lane stalls its stripes.

**What is left.** A queue that forms at once holds back the very heartbeat that would tell of the load. That stays a known issue. A node could pace its first replies after a calm, or the network could give heartbeats priority.
A busy host whose link is truly bad also keeps its lanes for up to 10 s.
