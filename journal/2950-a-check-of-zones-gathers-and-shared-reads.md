# 2950 A check of zones, gathers and shared reads

Subject: testing. State: current.

A hundred episodes found no lost, stale, doubled or corrupt answer, though a few breached a time. Fourteen episodes are new, and they caught four planted bugs.

**Problem.** No episode of [the recorded check](../tools/promises/README.md) judged a gateway, an upgrade, the order within a connection, or writes without a zone. Its nodes held 2 MB, so that a rebuild at full speed ended before a second fault, and the fields of its hashes did not compress.

**Method.** Someone who wrote none of the product's code (a model) added these episodes. They shared three cores, two at a time, on a machine whose load was three to six times its cores.

|episode|what it does|planted bug that it caught|
|---|---|---|
|`bulk`|25 MB a host. Sources and heirs are reset, killed, paused and cut off in mid-repair. The first scrub must find nothing.|`fill-agrees`, by the scrub and by a stale read|
|`zone-returns`, `zone-second`, `zone-empty`|A zone leaves with its controller and its member of etcd. Recorders die or fill up, or a second zone is destroyed.|`both-recorders`|
|`gateway-hot`, `gateway-far`, `gateway-links`, `gateway-messages`, `gateway-flush`|Clients at a gateway share each key's history with clients at the nodes.|`keep-reads`, `repeat-tells-of-gap`|
|`gateway-memory`|190 MB a node at 6+2, while a gateway rewrites keys with tickets.|none tried|
|`inventories`|`HSET`, `HDEL`, `HINCRBY`, a script and `APPEND` on values that compress.|none tried|
|`overload-turns`|Pipelines read and append to one key by turns, in a surge.|none tried|
|`petitions`|Hosts restart, some on old directories, with no controller or no store.|none tried|
|`upgrade`|The roll from 0.3.0, with deaths in the middle and at the raise of the version.|none tried|

With tickets, memory stood at 1.55 times the data. It reached 1.696 in a pause of 5 s, when the paused host's lanes were held twice. The promise counts those apart, and the check does not.

**The check's own mistakes.** Each let an episode pass without testing what it was named for.

- `gateway-hot` missed `keep-reads`, since faults of hosts seldom lose the reply to a request that has run. `gateway-links` does that.
- `ride-only-unsent` was still missed. We blamed the writers' timing, and then the short round trip, and so added `gateway-far`. In fact `STRIPEWELL_PLANT` reaches only a process's first thread, and none of a gateway's workers. So **it is not shown that the check would catch a stale shared read**.
- The first `upgrade` never raised the version, since `status` had wrapped the line that offers it.
- The first two compressed nothing: 0.3.0 forms so many lanes that none of a small cluster earns a dictionary. Two seeds in three now ask for 24 stripes.

**One breach of a time, on a debug build.** In `gateway-far` with seed 601, a host was paused four times in a row for 1.6 s. Its data lanes were replaced only after 6.5 s, and keys were unreadable for longer than the 5 s allowed.
Twenty nodes with debug assertions shared three cores with another cluster, and a pod that has stalled all over waits 3 s for a silent host. So no single pause was long enough.

**Seen, and allowed.** Two of 26 flushes through a gateway got `UNCERTAIN` while hosts failed or lanes moved. One of them began just after the cluster was protected again, which we take for the known issue of flushes amid moves.

**Changed tests** had a second reader too. These had become weaker:

- Tests of the controller that failed at the new default of 24 lanes a node were pinned to 80, and so were the tests of real processes. This check runs at the default.
- A burst may be refused after 0.7 s, where it was 1.2 s. At ten times its capacity, the model of a node must spend 65% of its time on requests, where it was 80%.
- The simulator's oracle of forks excused any version that the store lacked, while a holder with a directory was down. A check of all that controllers announce now closes that gap.
- The script of a hot key stopped timing a bystander that arrives after the crowd.
- A script of a stopping node had lost its load. It has a loaded twin again.

**Not judged:** latency, how soon a slow host is put aside, the 3 s of a lost zone more closely than 4 s, 6+3 in zones, the rollback of an upgrade, and nodes of more than 190 MB.

**Repeated on 25da58d1**, a release build: 37 of 39 episodes passed, over 17 million requests, and no answer was wrong. Those were 35 of the 101 kinds. Of 64 on earlier builds, 63 passed. Memory stayed near 1.55x with tickets, and peaked at 1.696x while a host was paused.

|episode and seed|breach|cause|
|---|---|---|
|`game-mix` 1204|In a drain, a `SET` of a watched key timed out after 1 s. It was not applied.|Not starved cores. The move may have held it for the open watch.|
|`petitions` 1020|Keys could not be read for 6.2 s.|Probably starved cores: the pod called itself congested, and a quiet replay gave 0.5 s.|
|`gateway-far` 601, replayed apart|Keys could not be read for 2 to 7 s.|Starved cores: 0.2 s when quiet, and 263d1270 fails it too.|
|`game-mix` 707, on acb054ff|Timeouts, and a stopping node declined its handover beside spare hosts.|Unknown.|

A planted bug never reaches a gateway's worker threads, so it is not shown that this check would catch a stale shared read.
