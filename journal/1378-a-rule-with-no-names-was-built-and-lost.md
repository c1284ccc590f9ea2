# 1378 A rule with no names was built, and lost

Subject: clients. State: open.

A receipt in the lane stops a library's repeats, but refuses many more new writes than that, so it was not kept.

**The problem** is that of [1361](1361-no-node-can-tell-a-repeat-from-a-new-write.md), which only argued against this rule. Testers (models) found it as clients-4, clients-9 and leads-10.

**The prototype** is commit 8e546d82. Each write that must not run twice saves a *receipt* in its own transaction, under a hash of its request. An equal request on another connection takes the receipt, and gets `UNCERTAIN`. There are two times at which to clear a receipt:

- *written*: once the socket has taken the reply;
- *next*: at the connection's next request, which shows that the reply was read, or else after 3 s. This was the attempt at leads-10, whose client discards replies that have arrived.

## What it did

Each key had one writer, which checked every count. The cluster was 2+1 on five hosts. Each figure is from one run of the development build, on four busy cores.

|load||no rule|written|next|
|---|---|---|---|---|
|32 threads of redis-py with retries, 25 kills, about 480,000 `INCR`|ran twice|5|0|0|
||repeats refused||3|1|
||**new writes refused**||**33**|**1,197**|
|32 tasks of valkey-py's asyncio client, three drains, each key once|ran twice|25|25|0|
||repeats refused||1|52|
||the library's own errors|4,518|5,468|4,470|
|200 `INCR`, each on a new connection, with no fault|**new writes refused**||0|**100**|

With *written*, the clearing is one delta behind the reply, so a death leaves the receipts of calls that have ended. With *next*, a pool's other connection looks like a repeat.
The first build left a receipt standing after its refusal, and so refused 10,924 new writes in 12 kills, even with *written*.

The same asyncio load doubled 121 increments in three reshards of Valkey 9.1, with 17,288 errors. The library closes all its connections at every fifth `MOVED`.

|another idea for that client|why not, by reading its source|
|---|---|
|Answer with `ASK`, which it does not count.|It would never refresh its map, and fails on a node that it does not know.|
|Hold the `MOVED` until its other requests are answered.|Those are at other nodes, and new ones follow at once.|

**The choice.** Neither form is exact, and each refuses writes that Valkey would run. Each also adds a second delta to a write, whose cost was not measured. The exact rule stays the client's.
