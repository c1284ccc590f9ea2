# 3053 Refreshing the map on errors

Subject: clients. State: current.

The guide's files for go-redis, ioredis, Jedis and Lettuce now refresh the map when a call gets no answer, so a large cluster's clients may poll every 30 s. A gateway asks for the map's version before it fetches the map.

## The problem

The guide said to refresh every second. At 3,000 masters `CLUSTER SLOTS` is 308 KB and `CLUSTER SHARDS` 1 MB, so 20,000 clients would fetch 6 to 20 GB a second.

To change the number alone would have been wrong. **None of those four libraries refreshes after a timeout**, and a silent host sends no redirection. With Lettuce at 30 s and its adaptive triggers on, the frozen node's keys failed for all the 7 s that were watched.

|library|what the file now does|
|---|---|
|go-redis|A hook calls `ReloadState` after an error that is no node's answer. The library spaces reloads by 200 ms.|
|ioredis|A subclass calls `refreshSlotsCache` after such an error.|
|Jedis|The executor calls `renewSlotCache` before it reports the error. A first try did that in the background. The thread's next call then often went to the frozen node too, and recovery took 2.0 s in place of 1.1 s.|
|Lettuce|A listener refreshes when a command times out or is cancelled. A first try used `commandFailed`, which never fires for the synchronous API, since that cancels the command.|
|Spring Session, Redisson|Nothing: their settings have no such hook. They stay at 1 s, and the guide sends large clusters to a gateway.|

The packages already refreshed only after failed tries. Under them, go-redis also reloads once a minute, and the other libraries never.

## What a failure costs

Fourteen nodes at 4+2 ran on a busy machine. Each client made one call at a time, a quarter of them writes, and all ten ran side by side. Three nodes failed in turn, one of them a seed. Cells are each failure's errors, and the longest time from a failure to the end of its last bad call.

|a node freezes, 200 calls a second|at 1 s|at 30 s|
|---|---|---|
|go-redis|1, 0, 1; 1.1 s|1, 2, 1; 2.7 s|
|ioredis|1, 1, 1; 1.1 s|1, 1, 1; 3.5 s|
|Jedis|1, 0, 1; 1.0 s|1, 0, 1; 1.1 s|
|Lettuce 6|1, 1, 1; 1.9 s|1, 2, 2; 2.2 s|
|Lettuce 7|1, 0, 2; 1.2 s|2, 2, 2; 2.2 s|

|errors of all five, in three failures|at 1 s|at 30 s|
|---|---|---|
|a node is killed, 200 calls a second|4|3|
|a planned stop, 200 calls a second|0|0|
|a node freezes, 2.5 calls a second|4|14|
|a planned stop of a node that stays away, 2.5 calls a second|0|3|

So the rare refresh is nearly free for a busy client, and costs a quiet one about one failed call. In a cluster of thousands of masters, most clients are quiet towards any one host. It also ends the promise that a planned stop gives no error. **So the files keep 1 s as their default**, and the guide advises 30 s above 100 masters, where the map passes 10 KB. A package repeats the failed try, and so has neither cost.

## Gateways did poll

A gateway reads the map when a link has been silent for 100 ms, and a blocked client's link is silent by design. Workers that loop on `BLPOP` so had each thread fetch the whole map up to four times a second. The question for the tickets' clock fetched it too, every second at cluster version 3.
Both now ask `STRIPEWELL GATEWAY VERSION` first. That costs a real failover one more round trip. A node names no version while a stripe is halted, since a standstill changes routes without one. A node of 0.3.0 names none either, so it is polled as before.

**Tests.** `with_a_rare_refresh`, and `a_gateway_does_not_keep_fetching_the_map_for_its_blocked_clients`.
