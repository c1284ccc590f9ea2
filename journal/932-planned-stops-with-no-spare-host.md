# 932 Planned stops with no spare host

Subject: clients. State: open.

Every command that failed in a planned stop did so in a cluster with no spare host, where writes now wait up to a second for the node; a slower restart still gives errors.

**The problem.** The recorded check counted some 2,000 failed commands in planned stops. Its notes now give the layout and the error. These are single runs of `game-restarts` and `game-update` on a shared machine, with a release build of 57ca7eb0.

|layout|commands|`NOREPLICAS`|closed port|out of tries after `MOVED` or `ASK`|others|
|---|---|---|---|---|---|
|6+2 on ten hosts, with `game-moves` too|442,000|0|0|0|0|
|6+2 on eight hosts|245,000|2,097|10|21|1|
|4+2 on six hosts of three nodes|228,000|2,864|52|29|6|

With no spare host there is no [handover](840-a-planned-stop-hands-its-lanes-over.md), and no write can be saved until the node is back. For 0.25 s writes waited. Then the node's places went to stand-ins or became vacant, and every write was refused at once.
A prompt restart took 0.5 to 1 s there.

**The design.** The map marks a node that stops with its places as due back, until a second after its end, or until the usual 0.25 s if any of its places has got a real heir. While a stripe has such a node, a write that would be refused waits instead, before it runs.
The same holds while any node is taking its lanes back. Other nodes hold a write rather than send it to a stand-in, which saves its client a try. Reads are served as before, unless they are queued behind such a write.

## Figures

Failed commands in `game-restarts`, with dev builds of before and after running side by side, once. The game's workers wait for each answer, so one that is held sends less: part of the fall with a gap is only that.

|layout|restarts|before|after|
|---|---|---|---|
|6+2 on eight hosts|six prompt ones|652|80|
|6+2 on eight hosts|two with a gap of 1 s|1,204|488|
|4+2 on six hosts|seven prompt ones|9|6|
|4+2 on six hosts|five with a gap of 1 s|4,047|2,084|

## What failed

The first build waited 2 s, and held go-redis's `WATCH` too. It is the commit "Hold writes through a planned restart when no host is spare".
On the last two layouts of the first table, its dev build failed 296 and 915 commands. But 152 of those were timeouts of ioredis, which unlike a refusal leave a write in doubt. A client has by then waited up to 0.7 s for the stop itself.
And twice go-redis's `Watch` reported success with nothing run. By reading, the wait ended in a redirect on its last try. So that library's `WATCH` is refused by a stand-in at once, as before.

|other option|why not, by reasoning|
|---|---|
|Save writes with one parity fewer.|That spends protection.|
|Hand the lanes to other nodes of the stripe's hosts.|One host would then be two failures.|
|Name no stand-ins for a second.|The node's keys could not be read, and writes would become uncertain if it stayed away.|

## What is left

- A restart that takes over a second refuses writes, and clients meet the closed port. Only a spare host cures that.
- A new process is not marked between its joining and the start of its return, which can be 0.3 s on a host of several nodes. That is the first suspect for the errors in prompt restarts.
- A few writes get `UNCERTAIN` in such restarts, before this change and after it. That was not traced.

**Tests.** `with_no_spare_host_a_write_waits_for_a_planned_restart_and_reads_go_on` and `writes_are_refused_at_once_when_a_stopped_node_has_stayed_away_for_a_second`.
