# 910 How long a request may queue

Subject: overload. State: replaced in part by 2650.

An overloaded node lets a connection keep one batch for 500 ms and anything more for 100 ms, and takes a full socket for a queue that it cannot see.

## The problem

[791](791-one-rule-of-admission.md) refused every request that had queued for 250 ms. It missed three goals, and each miss had its own cause.
All figures here are single runs of a release build on a shared machine, where the same run varies by a third or more. Clients time out after 2 s and try four times. No answer was wrong.

**The queue outgrew the sockets.** One node had a core, and 240 connections. A default socket holds some 64 KiB, which at three times capacity is under 250 ms of requests.
The rest waited in the clients. So backlogs stopped growing, no crowd seemed to press, and refusals began only after two clients had timed out.
A full socket also costs more: each `recv` opens the window, and over a virtual link the node then pays for the client's sending too. In a profile `recv` took 20% of the core, and all user code 18%.

**Batches were too small.** 32 nodes shared one core and 5,760 connections. To hold a round of them under 250 ms took half of the core in system calls alone, whatever was refused.

**Six clients were no crowd**, and ioredis and Lettuce never close a connection, so nothing ever showed that they had given up.

The first two pull in opposite directions, so no single age can be right.

## The design

|rule|reason|
|---|---|
|A request is refused after 500 ms, or after 100 ms if 8 KiB wait behind it.|A light connection keeps its batch. A heavy one stays inside its socket, and is refused first.|
|A backlog of 32 KiB that stands for 250 ms is flushed. That was 256 KiB, which few sockets reach.|Its client's queue has an unknown age.|
|The flush ends as soon as the input ends with a whole request.|It ended at the next survey, and until then refused what the node had time for.|
|Three *interactive* connections are a crowd, if they grow or stay full for a second.|See below.|
|Under pressure, replies wait up to 200 ms for the rest of their batch, and not 40 ms.|Sending was 44% of the shared core, and a write there takes over 100 ms to be saved.|
|A connection that does not take its replies has no backlog, unless the links are full.|It would be flushed for ever after one overload.|

A full socket looks the same for an application in a surge and for a job that sends a million commands. Their pasts differ: the application's input has run out many times, a few requests each time.
A connection is interactive after 16 such drains that average under 8 KiB. One that only writes is spared as a bulk load unless they average under 2 KiB, since a loader that is fed through a pipe sends 4 KiB or more.

An adaptive target for the whole node was considered. It needs a controller and its tuning, and cannot treat a heavy and a light connection differently.

## Measured

Cells are thousands of good answers a second.

|shape|offered|791|the two ages, and flushes|with longer coalescing|
|---|---|---|---|---|
|one node, 240 connections|80 / 160 / 240|80 / 63 / 44|67 / 58 / 61|61 / 67 / 68|
|32 nodes on one core|40 / 70 / 130|34 / 24 / 21|18 / 32 / 22|29 / 23 / 33|
|six clients, 0.4 of a core|30 / 60 / 90|- / 19 / -|30 / 28 / 15||

With 791, the six clients fell to 15 at 120, and only 32% of answers were good 5 s after the surge. Now all are, and none times out. The one node has no timeout either, where it had 57,000 a second.
For the 32 nodes, 350 ms in place of 500 gave 18 / 25 / 36, and another run at 500 gave 37 and 38 at the last two loads. So the noise is larger than that choice.

No request was refused in a burst, by 1, 8 or 32 bulk loaders, or beside a frozen node.

**Stock clients.** Four programs sent twice the capacity of a script that takes 3 to 5 ms, and retried up to a tenth. Cells are good answers a second, of the capacity as measured just before.

|ioredis|Lettuce|Jedis|go-redis|
|---|---|---|---|
|297 of 303|335 of 383|227 of 194|197 of 256|

That test found three things.

- ioredis collapsed the node for good, since scripts count as writes and so its connections were spared as bulk loads. Hence the rule of 2 KiB.
- go-redis tries again after a pool's timeout. With the 250 ms that the guide advised, the request's deadline came first, and the application could not tell that nothing was sent. Its cell is from that run. The guide now says 50 ms.
- redis-py's cluster client takes the timeout of `BlockingConnectionPool` for a dead node. The guide says not to use it.

## On a quiet machine

29891ff3 and 0.1.0 then ran alternately on 32 cores that did nothing else: three runs with all shapes side by side, and for a short CPU three more, one shape at a time. **The single runs above flatter the design.**

|shape|goal|0.1.0|29891ff3|
|---|---|---|---|
|full links at 2x: good reads and writes, over those at 1x|0.8|0.38, 0.07|1.04, 0.99|
|the same with pools|0.8|0.70 to 0.74, 0.05 to 0.08|1.01, 0.95 to 1.00|
|one node at up to 3x: the share of its best that it keeps|80%|27% to 34%|82, 62, 83, 77, 72 and 80%|
|six clients at up to 3x|80%|15% to 25%|75, 62, 64, 36, 70 and 57%|
|32 nodes on one core, at over 3x|70%|3% to 7%|99, 47, 69, 53, 55 and 67%|
|the same: good answers from 4 s after|99%|11% to 27%|100, 80, 81, 95, 83 and 100%|

In the last shape the generator lagged by over a second in three of the new build's runs, and in all of the old one's. Neither build refused a burst, a bulk load or a failover.

**Near capacity the new build serves less.** Offered 80,000 a second, the one node served 57,000 to 80,000, where 0.1.0 served 78,000 to 80,000. So the shorter queue may well cost capacity, or an overload may sustain itself once it has begun. Neither has been traced.

## A node was called slow after a surge

The controller spares a node whose traffic explains its delay. But when a surge ends, the traffic falls at once, while seconds of replies still leave the sockets. In the simulator such a node was put on probation, and its lane moved.
A node now reports its highest traffic of the last 3 s. `a_node_is_not_called_slow_for_the_replies_that_a_surge_has_left_in_its_sockets` fails without that.

## What is left

- When CPU is short, the goals are missed in most runs. [1020](1020-a-quota-for-each-visit.md) found why.
- One or two connections that never close are never refused.
- Three jobs that each send over a second of work in one pipeline, on connections that an application has used, are refused.
- A failover whose decoding fills the links still meets refusals, and 5,000 pooled connections have not been tried.
