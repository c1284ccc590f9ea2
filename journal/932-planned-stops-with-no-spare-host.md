# 932 Planned stops with no spare host

Subject: clients. State: open.

When hosts stop one at a time, commands fail only in a cluster with no spare host; making their writes wait was built and withdrawn, and a run with overlapping stops doubled an increment.

**The problem.** The recorded check counted some 2,000 failed commands in planned stops. Its notes now give the layout and the error. These are single runs of `game-restarts` and `game-update` on a shared machine, with a release build of 57ca7eb0.

|layout|commands|`NOREPLICAS`|closed port|out of tries after `MOVED` or `ASK`|others|
|---|---|---|---|---|---|
|6+2 on ten hosts, with `game-moves` too|442,000|0|0|0|0|
|6+2 on eight hosts|245,000|2,097|10|21|1|
|4+2 on six hosts of three nodes|228,000|2,864|52|29|6|

With no spare host there is no [handover](840-a-planned-stop-hands-its-lanes-over.md), and no write can be saved until the node is back. For 0.25 s writes waited. Then the node's places went to stand-ins or became vacant, and every write was refused at once.
A prompt restart took 0.5 to 1 s there.

**The design that was withdrawn** (871ab034). The map marks a node that stops with its places as due back, until a second after its end, or until the usual 0.25 s if any of its places has got a real heir. While a stripe has such a node, a write that would be refused waits instead, before it runs.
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

The first build waited 2 s, and held go-redis's `WATCH` too. It is 3da18be5.
On the last two layouts of the first table, its dev build failed 296 and 915 commands. But 152 of those were timeouts of ioredis, which unlike a refusal leave a write in doubt. A client has by then waited up to 0.7 s for the stop itself.
And twice go-redis's `Watch` reported success with nothing run. I blamed the wait, and took it out for that library. But later runs showed the same with no wait at all.

|other option|why not, by reasoning|
|---|---|
|Save writes with one parity fewer.|That spends protection.|
|Hand the lanes to other nodes of the stripe's hosts.|One host would then be two failures.|
|Name no stand-ins for a second.|The node's keys could not be read, and writes would become uncertain if it stayed away.|

## Why it was withdrawn

`game-stops` with seed 12 stops three of eight hosts within half a second, at 4+2, which is more than there are spares. In one of two runs of the second build, a pipeline of go-redis took 4 s, and one of its increments ran twice.
By reading, each request of a pipeline may be held for 1.5 s anew, so the waits outlasted the library's timeout of 2 s, and it sent the pipeline again. Any further wait makes that likelier, and a refusal cannot cause it.

|build, all dev|runs of that seed|with a doubled increment|with timeouts of ioredis|with a `Watch` that reported success and ran nothing|
|---|---|---|---|---|
|57ca7eb0|5|0|4|3|
|with the wait|2|1|2|0|
|c454f8a3, without it|4|0|4|2|

So the withdrawal is not shown to be the cure: requests outlast their timeouts without the wait too.

## Two fixes

**One deadline for a pipeline.** A wait of 100 ms or more now counts against every request that was behind it, both for its hold and for its reply. Waits for backpressure and for pages are left out, since a long pipeline can meet any number of those.
Three more runs of the seed had no doubled increment. With one in eleven before, that alone proves little, and the fix rests on the scripted test.

**A lane that comes back to a stopping node.** In one of those three runs ioredis overwrote an acknowledged write. Two nodes had handed their lanes over, and 0.8 s later the controller had given 316 lanes back to them.
A stripe with too few whole holders gets its layers back wherever they are, and one more node that seems silent is enough for that. The simulator does the same when two holders pause.
The stopping nodes had ended their wait for watches, so they accepted new ones, and ended with those open. Such a node now holds a new watch until it redirects it.

## What is left

- The withdrawn wait could be tried again.
- Waits for pages still add up. On saturated cores, with a host restarted empty and its rebuild held to 1 MiB a second, pipelines outlasted go-redis's timeout, and five increments ran twice (`game-update`, 4+2/6x3, seed 105002). That cause is not confirmed.
- go-redis's `Watch` can still spend its last try on a redirect when several hosts stop together. These runs left it its default of four tries, where the guide advises nine.
- With no spare host, a restart of over 0.25 s refuses writes, and a few get `UNCERTAIN`, which was not traced.

**Tests.** `the_waits_of_a_pipeline_add_up_to_less_than_a_clients_timeout` and `a_stopping_node_that_is_given_its_lane_back_begins_no_watch`.
