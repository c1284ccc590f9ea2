# 903 Publishing beside Valkey, and a message lost in two kills

Subject: clients. State: current.

Small messages cost as much as in Valkey or half, and 1 MiB messages go at a third of its rate; a run under faults found one lost message, whose cause is fixed.

## Speed

Four nodes (2+1) stood beside four masters of Valkey 9.0, all on four cores of a shared machine, with `valkey-benchmark` and the subscribers on the same cores. For `PUBLISH`, the publisher, the channel's home and the first subscriber were on three different nodes. Each figure is the median of three runs, timed until every subscriber had every byte. The CPU time is that of all four servers.

|messages|subscribers|a second|Valkey|CPU for each, µs|Valkey|
|---|---|---|---|---|---|
|100 B, 16 deep|0|385,000|202,000|3.1|9.0|
|100 B, 50 connections, not pipelined|1|61,000|67,000|22|19|
|100 B, 16 deep|1|322,000|235,000|4.4|8.4|
|100 B, 16 deep, `SPUBLISH`|1|574,000|570,000|1.7|1.7|
|100 B, 16 deep|100|83,000|69,000|20|42|
|64 KiB|1|11,500|5,700|123|271|
|1 MiB, one at a time|1|217|659|4,470|2,600|

- One message alone took 0.30 ms to its subscriber, against 0.14 to 0.23 ms. The lookup at the home is one more round trip.
- `PUBLISH` is answered only after delivery, so one publisher of large messages overlaps nothing. Valkey answers at once. The CPU time of a 1 MiB message has not been profiled.
- A `SUBSCRIBE` to 50,000 channels held its node's other clients up for 30 ms, against 58 ms.
- With nobody subscribed, a `GET` went from 11,702 instructions to 11,743, and a `SET` from 37,553 to 37,549.

## Valkey's tests

Of the 44 tests in Valkey 9.0's `unit/pubsub` and `unit/pubsubshard` that run against an outside cluster, 40 pass. The other four need lists, streams or `maxmemory-policy`. The copy that was run gives its keys one hash tag, and does not send `FUNCTION FLUSH`.

## The lost message

Nine real nodes carried numbered messages on 64 channels through pauses, kills and restarts. When two nodes were killed at once, one subscriber missed one message of 37,512, though its node and the publisher's were well.

A message that needs a later map waits for it, but one that needs none may overtake. An `Interest` names its stripe's epoch, and `CensusDone` names nothing. So a new home whose map was behind the subscriber's could take the census for done, and answer a lookup without that node. That takes two maps in quick succession, and the simulator had not hit it in a few hundred seeds. All that a subscriber's node says to a home now keeps its order.

The run kept no trace, so this cause was found by reading. A test reproduces it, and fails without the fix. With the fix, the same run and another of 25 double kills lost nothing. That proves little, since the second had lost nothing before the fix either.
