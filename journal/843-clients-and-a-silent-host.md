# 843 Clients and a silent host

Subject: clients. State: current.

The guide's settings give a silent host one second, and the living nodes prompt go-redis and Lettuce to refresh their maps with one `ASK`.

**The problem.** A silent node cannot say `MOVED`. However quick the failover, a client sends to it until its next refresh, and each such request waits for the client's own timeouts.
go-redis tries the same node again after a timeout, and then dials it five times.

## The settings

A timeout of 2 s was chosen to outlast a node's hold of 1.5 s. At 1 s, a request that is held for longer ends as a timeout, where it got a sure `TRYAGAIN`. That now takes more than one failure.
Below 1 s, a write that waits for a silent parity in a troubled pod would time out after it has run. So the limit is on the whole call wherever the library has one, and go-redis, Jedis, ioredis and Lettuce then send nothing twice after a timeout. redis-py has none, and resends.

## The prompt

A prototype answered one read on each connection with `MOVED` to the same node. ioredis then makes a new connection, which loses its watch and resends its writes, and go-redis drops its connection too.

|answer|refreshes|harm|
|---|---|---|
|`MOVED`|all|See above. Jedis's pipelines return it.|
|`CLUSTERDOWN`|ioredis, redis-py|It waits 0.1 to 0.25 s, and later writes overtake the read.|
|**`ASK`**|go-redis, Lettuce|None, under the conditions below.|

- **It repeats no write**, since only a read gets it, and one that is alone on its connection. Later requests for its slot keep their order, as after a late write.
- **It breaks no watch**, since the connection must have had none for 10 s.
- **It takes no last try.** The lane must have been here since the connection was made, and the node must have refused nothing for a second. So the read is on its first try.
- **It goes on for 150 ms**, once for each connection. A game server has connections to hundreds of masters, and a longer time would have it fetch the map five times a second.

A read through go-redis's client of a single node, as in `ForEachMaster`, can get that `ASK` as an error. A faster periodic refresh would need no prompt, but by arithmetic four a second from 5,000 servers take over 3 GB/s.

## Figures

These are from a shared machine, with a dev build. Ten hosts of two nodes at 6+2 had links of 170 Mbit/s, and one host fell silent. Each client read 500 keys a second, a twentieth of them there. All ran at once, in three runs.

|client|reads that failed or took over 0.25 s|longest wait, s|
|---|---|---|
|go-redis, the old settings, no prompt|24, 20, 41|7.5|
|go-redis, the new settings, no prompt|19, 35, 28|1.01|
|**go-redis, prompted**|7, 6, 10|1.00|
|Lettuce, no prompt|6, 10, 13|0.28|
|**Lettuce, prompted**|8, 9, 12|0.24|
|ioredis|28, 10, 13|1.03|
|Jedis|11, 9, 14|1.01|
|redis-py|40, 25, 36|1.16|

Lettuce's periodic refresh happened to fall just after the failover. In one more run, with its start 0.45 s later, it lost 44 reads with no prompt and 16 with it. Only redis-py and the old go-redis got answers in the end. The others' reads were errors.

**Test.** `after_a_failover_one_lone_read_has_go_redis_refresh_its_map`. The tests of each library through a freeze and a partition use the new settings.
