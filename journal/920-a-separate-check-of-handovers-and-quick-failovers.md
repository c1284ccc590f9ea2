# 920 A separate check of handovers and quick failovers

Subject: testing. State: open.

A separate check found no lost or wrong key in the stripes, two ways for a client to undo an acknowledged write, and one for an update to outrun a stop; all three are fixed, but a rebuild has become slow on shared cores.

## The record

All runs were on one shared machine. *Quiet* ones had cores of their own, and *starved* ones shared 20 cores at a load of 100 to 400.

|build|cores|episodes|requests|breaches|
|---|---|---|---|---|
|b374023b|quiet|30|7.7 M|none|
|b374023b|starved|51|7.6 M|P3 in 7, P60 in 1|
|491bb697, every socket lent|quiet|8|1.6 M|P56 in all 4 of `game-hiccups`|
|13951b7b|quiet|24|5.5 M|none|
|13951b7b|starved|18|3.2 M|P3 in 3|

Every episode but `memory` was played at least once. Seven are new: `game-stops`, `game-hiccups`, `stop-deaths`, `full-stops`, `noise`, `probation` and `lost-rack`.

**P3.** Keys were out for 5 to 20 s, and none was lost. In the logs that were read, the starved pod was called congested, and so waited up to 10 s for a silent host, as promise 3 says. `pods`, with 36 hosts, was not traced.
One case was different: the owner's own link carried 1 Mbit/s for 13 s, and a cut then held up the return of its lanes. Its seed gives 12.8 s on quiet cores too, which is within the 15 s for thin links.

Eight of the eleven starved seeds were played once more on quiet cores and the last build, to test that explanation, and all passed. A seed does not fix the timing, so that is evidence and no proof.

**P60.** The map did change, six times in those 5 s. But three controllers were all asked for changes without a break, each vote took 0.4 s, and one request lost every time. It failed truthfully. Nothing makes rival controllers take turns.

## What it found

|found by|fault|fix|
|---|---|---|
|`game-hiccups`|A host stops for 0.2 to 0.45 s and loses its data lanes. ioredis refreshes its map, closes the connection that has its watch, and runs the transaction on the heir. That overwrote an acknowledged write once or twice in 30 s. Release 0.1.0 moved nothing so soon.|An owner whose clients use `WATCH` gets the usual half second (13951b7b). Four of four episodes then passed.|
|a filter on a client's socket|A late write behind a lost reply undoes a later one.|[923](923-a-write-behind-a-lost-reply.md)|
|reading, and then real processes|A node may keep its lanes for 5 s after `SIGTERM`, for a watch. Meanwhile `safe-to-stop` and `/readyz` said yes, so an update that starts servers ahead of their stops could end three with empty volumes.|Both say no while any node is stopping: `no_server_is_ready_while_another_waits_for_a_watch_before_it_stops`.|
|reading promise 2|With etcd, the guard against a fork after an accepted loss was off by default.|[921](921-a-controller-on-etcd-records-the-version.md)|
|seed 5172|A node with no map held each part of a long pipeline for 1.5 s anew.|`a_long_pipeline_waits_only_once_for_the_map_of_a_restarted_node`. Other holds may still repeat for a pipeline of over 256 KiB.|
|two older seeds|One fault of the product, and one of an oracle.|[922](922-two-seeds-judged.md)|

The judge would have missed the first. It excused a lost watch after any fault, though its list says after a death.

## Still open: a slow rebuild

Three minutes of torture (seed 92008, 55 faults, 800,000 answers) found every history linearizable, and failed on a stall: after `restart-and-deaths`, some 35 MB took 32 s to rebuild, where the limit is 30 s. Half of that time went on the last few lanes.
That fault alone was then played for 50 s, with 12 nodes, etcd and the load on four cores:

|build|seconds to recover, in each round|
|---|---|
|491bb697, release, before rebuilds were paced|1.3, 2.1, 5.5, 11.2, 10.0|
|13951b7b, release|3.2, **a stall**|
|13951b7b, dev|1.3, 24.9, 30.1|
|b6a89a72, release, twice|19.7, 5.2, 1.9, 6.8; 0.5, 22.5, 9.5, 13.8|
|29891ff3, dev|1.4, 10.6, 30.3|

By reading, the wait for a core is taken for a queue, and holds some heir's window at its floor, which is an eighth of what it was. Raising `FLOOR_UNITS` again is the next thing to try, and costs latency in a rebuild.

## What held

- **Chains in the simulator** (`brief_absences.rs`): stops of hosts and racks, false alarms, heirs that only some holders hear, restarts, frozen stores, full nodes and crowded racks, each timed by a change of the map, beside every death that is covered. About 1,850 seeds found no fault of the product.
- **Rolling updates by `SIGTERM`** that wait only for readiness, with empty volumes and slow rebuilds: 150 seeds. So did 150 new seeds of the chains of covered failures.
- **The upgrade from 0.1.0**, four times, with values of 100 B to 300 KB: `kill -9` amid writes, twice with a node replaced, and then 40 rounds of `kill -9` between 3 ms and 1 s apart. Every value was right, the scrub was clean, and two wiped nodes were then rebuilt.
- **By reading only.** A stuck return pauses just the rebuilds whose layers are on that living node, so it costs no protection. An owner gives up its lease only once it has the map that ends its ownership.
  Wrong clocks cannot get an old store past a recorded version, since no version is proposed until then.

The chains did show that the oracles knew nothing of crowded racks, or of an heir that a return leaves out. A rack may now be crowded only under that setting, and must not stay so beside a spare in another rack.
A place that leaves an heir out in a halt counts as sound without it, so a wrong omission shows as a wrong answer or a torn stripe.

## The changed tests

Every test whose body changed or went since 41da4afd was listed by a script. Most follow a new name or layout, or are known bugs that became ordinary tests.

|test|verdict|
|---|---|
|`note_snapshot`|Sound. The script itself sets the node back, and the node must still move forward from there.|
|`checks/late_writes.rs`|Sound. The history that it had accused is linearizable, and its write came ahead of a lane in a planned move. Before its first answer on a connection, a node may never have had the lane, so another's write proves no return. A write with no proof was always dated so.|
|`overload/tests.rs`|All the tests had been given under half their load, though only one needed that. The others have it back. That one no longer holds for a backlog of over 32 KiB, which is now refused whole by design.|
|`a_burst_a_pause_and_a_failover_are_not_refused`|It now pauses the controllers with the node, whose lane would otherwise move. It is as strict about refusals, but no longer plays that pause with controllers awake.|
|redis-py's workload|It sorts only a pipeline that the library itself has split, and checks all others, which is more than before.|
|the heir that skips the lease wait|Its 35 ms are under what is left of any lease that is being renewed, which is 40 ms. Four stripes only spare it a dial.|
|`a_failover_needs_no_new_connection`|**Loosened**, from no dial to fewer than half, under a new name. It guards no promise.|
|the fuzzer of requests|**Narrower than the commands.** It sends no change of subscriptions, `CLIENT REPLY` or `CLIENT PAUSE`, so nothing times hostile ones on a node.|
|the history in etcd|Its assertion went with the controller's own compaction, which etcd must now be set to do.|
|seeds with noise|One seed in seven has no `WATCH`, and under one in ten has fewer of the other faults. The suite still demands every rare path and planted bug.|
|the write window's two tests|They went with their mechanism, and the link's window has its own.|

Of the promises, only the one about a write whose client has hung up is narrower than at 41da4afd: a write that undoes nothing and can be repeated is now applied. Release 0.1.0 did not make that promise.
`lost-rack rebuild` adds an exception that an operator must choose.

## Not checked

The record does not judge live imports or subscriptions, and `memory` was not run. Nothing was run on separate machines.
