# 1905 A starved ioredis cannot start

Subject: clients. Kind: bug. State: open.

The only failure of the tests of planned operations that starved cores reproduced is ioredis timing out on its own start, as it does with Valkey.

**Found** by the project itself: tests of `planned_operations.rs` for go-redis and ioredis failed now and then on starved cores.

Those four tests ran side by side, in a loop, with dev builds of 782aa6d7.

|cores|busy loops|runs|failures|
|---|---|---|---|
|2|6|62|0|
|2|24|33|2|
|1, with `GOMAXPROCS=4`|8|39|3|

All five were ioredis's `None of startup nodes is available`, in the first round, before any planned operation. go-redis never failed, so its failure is still untraced.

**The cause** is in the client, which gives its first map a second. Five copies of the workload started at once for each row, with 20 busy loops on one core.

|on that core|server|starts that failed|
|---|---|---|
|the clients|Valkey|3 of 5|
|the clients|Stripewell|3 of 5|
|the nodes|Stripewell|0 of 5|

No server can help that, so nothing was changed, in the nodes or in the tests.
