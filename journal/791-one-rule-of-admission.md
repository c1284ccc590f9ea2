# 791 One rule of admission, for full links and for a short CPU

Subject: overload. State: current.

An overloaded node refuses the requests that have queued for 250 ms, and a node with full links paces its requests, so that they queue where that rule can see them.

## The problem

Nothing bounded how long a request queued. At twice capacity every reply came after its client's timeout, and the retries kept it so.
A prototype's runs of release 0.1.0 gave 1% of capacity on full links, and 18,000 of 43,000 requests a second at one node that was short of CPU.
In a run of our own, 32 nodes on one core fell from 28,000 good answers a second to 2, and only 22% were good 5 s after the surge.

Two prototypes each cured one case. One limited the rate of requests while deltas were late and packets lost, and refused the excess at once. The other refused requests by their age.
The first refused 11% at a load that the links could carry, and made clients yield to a rebuild. The second would have refused sixteen bulk loaders, and let six pipelining clients collapse a node.

## The design

The rate limit became a pace, which only delays. Bulk loaders and bursts are slowed down by it, and never refused. Only the rule of age refuses, in `node/src/admission`.

|choice|reason|
|---|---|
|A long queue alone is no overload.|A refusal is an error that stock clients do not retry. Sixteen connections must outrun the node for a second, with the queue not draining. Or two must be reset after half a second of lateness.|
|A large backlog with no read is a bulk load, and is spared.|Nothing else tells a loader from a client that only writes, until that client times out. After sixteen resets, such connections are refused too.|
|A late backlog of 256 KiB is refused until it has caught up.|A full socket hides a queue in the client, whose requests look new when they arrive.|
|A hot slot may queue for 50 ms, and other slots overtake it in the line for the links.|The queue then stays under the target for the rest.|
|The pace needs both a standing delay and strain in TCP.|Delay alone is a shortage of CPU, and loss alone is a bad cable.|
|The pace has a floor that depends on how far demand has risen.|Otherwise clients would yield for ever to other traffic, or to a path that has become longer.|
|`WATCH` is never refused, and `EXEC` is refused whole.|A transaction behind a refused `WATCH` would run unwatched.|
|While a crowd presses, a repair's target of delay may not rise, so its window shrinks, and the slow scrub pauses.|That begins a second before the crowd is refused. A stripe with no slack keeps its wider tolerance.|

## Measured

Hosts ran in network namespaces, with 240 clients that time out after 2 s and try four times. Every figure is one run of a development build, on three to six cores of a very busy machine. No answer was wrong.

**Full links.** Eight hosts of four nodes are behind ports of 10 Mbit/s, which a load of 1x nearly fills. Cells are good reads and good writes, as shares of 1x.

|margin of delay|1x|1.25x|2x|3x|
|---|---|---|---|---|
|20 ms|0.98, 0.98|1.07, 1.06|1.01, 0.99|0.85, 0.82|
|**30 ms**|||1.05, 1.02||
|40 ms|1.00, 1.00|1.15, 1.13|1.08, 1.01|1.09, 0.78, with timeouts|

All was good from 5 s after a surge, and no node was replaced. Pooled clients got 1.05 and 1.00 at 2x. With the queue in each host and not in the switch, 2x gave 0.99 and 0.98.

**Short of CPU.** One node has a quarter of a core. Cells are thousands of good answers a second.

|thousands offered|20|40|60|
|---|---|---|---|
|the rule of age alone|13.1|12.3|8.2|
|with flushes, and reads of 16 KiB while refusing|12.1|9.8|9.9|
|**and reading at most 256 KiB ahead**|15.8|16.1|14.2|
|six clients, the rule of age alone|20.0|6.4|5.2|
|six clients, with all of those|19.9|10.7|8.6|

The second row is within the noise of the first, so larger reads have shown no gain by themselves. A crowd that only writes got 9.3 of 12 thousand, and 8.1 of 18.
32 nodes on one core served 18.9, 21.8 and 18.6 thousand of 25, 40 and 70. The release build of 0.1.0 served 21.8, 28.0 and none. So near capacity, a queue that would have lasted a few seconds more is now refused.

No request was refused in a burst of 80,000 a second for 0.4 s, by 1, 8 or 32 bulk loaders, or while a node was frozen.

**In a rebuild.** Two of ten hosts are frozen behind ports of 50 Mbit/s, under 10,000 requests a second, and then 15,000. Cells are the shares of good reads and writes. The generator lagged by 2 s under 0.1.0.

|build|the first 4 s|the surge|the next 5 s|left to rebuild after 22 s|
|---|---|---|---|---|
|0.1.0|82%, 14%|50%, 17%|61%, 46%|5.2 MB|
|**the repair's target may not rise**|84%, 83%|78%, 67%|85%, 83%|1.9 MB|
|its window is also cut to one span|80%, 72%|73%, 62%|81%, 76%|5.8 MB|

Cutting the window slowed the rebuild and gained nothing, probably because a cold key costs k pages for longer. It was dropped.

**In calm.** Against pins that predate some other changes, the owner's instructions rose by 0.9% for a `GET` and 0.8% for a `SET`, and by 0.0% and 0.6% in pipelines of 16. An `HGET` rose by 1.0%.

## What failed

- **Any unsent byte counted as strain.** A receiver that is short of CPU acknowledges late, which leaves bytes unsent too. 32 nodes on one core then paced themselves down to 6,000 to 9,000 a second.
  Now the bytes must stand for a tick while TCP's windows have room, and loss counts only from 1%.
- **The calm delay was learnt too fast.** With seconds of replies in the sockets, the target ran away and the pace ended. A model of one link showed it. Each step is now bounded, and small while the delay falls.
- **A hot slot was allowed half of the target.** Connections are served in turn, so at twice capacity the others waited the whole target.
- **With one line for the links, other slots still got 1.4% of the refusals** in a hot slot's overload. They now overtake it.
- **A pipeline that ended in `PING` kept its turn at the links**, and jumped the line. The simulator showed it.

## What is still missed

- **Six pipelining clients keep about half of their best at 2x, not 80%**, and time out once before any refusal. A refusal costs about a fifth of an answer, and its key is still prefetched. Fewer than sixteen clients that never close a connection, as ioredis and Lettuce do not, are never refused.
- **A failover whose decoding fills the links meets refusals**, as in the table above. It is still served better than by 0.1.0.
- **32 nodes on one core do not reliably keep 70% of their best.** One run kept 85%. Another served 36, 19 and 23 thousand of 40, 70 and 80, which is 63% at the peak. Both were all good afterwards.
- One node with a whole core could not be judged, since the generator had one core and fell 12 s behind.
- A repair yields only to the clients of the node that asks for the pages, and not to those of its sources.
- A connection that uses only cold slots can still be refused in another slot's overload, if it needs more than an equal share of the CPU.
- If a path becomes longer and lossy just as the load rises, clients are blamed for some seconds.
- A node cannot see the queue in front of a client's pool while it is short of CPU. The guide's pool timeout and retry budget come from the prototypes' generator, and have not been tried with each stock client. Nor have 5,000 connections.

## The tests

`admission/tests.rs` has the rules. In the simulator, `scripts/overload.rs` gives a node a slow CPU or a narrow link, and checks every count. Random seeds report strain on every slow path, but are not known to reach a refusal.
`a_crowd_that_outruns_a_node_is_refused_and_nothing_that_is_refused_is_applied` uses real sockets.
