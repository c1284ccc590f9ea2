# 3251 A cache of large blocks

Subject: speed. State: replaced by 3405.

A node's thread keeps the last 2 MiB of large blocks that it has freed, so a request with a large buffer no longer faults it in.

**Problem.** A `BITCOUNT` of 100 KB faulted exactly 25 pages, though it only reads. The allocator purges a page as soon as it is free ([040](040-one-meter-for-every-request.md)), and a large block has pages of its own. So every large buffer of a request, a client or a link was fresh memory.

|option|verdict|
|---|---|
|Reuse each buffer where it is made|There are dozens: in commands, the keyspace, clients and links.|
|Let the allocator purge after a delay|What it keeps meanwhile has no bound. 040 measured full nodes of 128 MiB at up to 151.|
|**A bounded cache in front of the allocator**|Chosen.|

It has up to 32 blocks of 8 KiB to 1.25 MiB. Only a node's main thread turns it on. It is emptied once a second, and is off while the node is near its bound. A request for zeros passes it by, since those take no memory until they are written.

Each figure is µs on all nodes, without and with the cache, on top of [3250](3250-logs-that-shrank-at-every-turn.md). They are medians of three alternating rounds on a busy machine, from builds without link-time optimisation.

|16 deep|before|after|faults before|after|Valkey|
|---|---|---|---|---|---|
|`SET` of 100 KB|839|587|72|29|40|
|`GET` of 100 KB|86|66|4.9|1.1|37|
|`BITCOUNT` of 100 KB|125|58|25|0|13|
|`SET` of 10 KB|60|62|1.8|1.0|8.5|
|`SET` of 100 B to 4 KB|16.7|16.3|0.08|0.09||

**The limit for a long `SET`.** Its bytes cross three sockets where Valkey's cross one, and each of three nodes logs them and adds them to cold pages. So about five times Valkey's time is the least, and a ratio of 0.2. The rest is the logs of a small node.
