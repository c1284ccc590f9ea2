# 971 What a change of the map costs

Subject: map. State: open.

Every node still has the whole map, but gets each change once, in under a third of the bytes, and saves only the change.

## The problem

[The first drill](970-drills-and-960-nodes-on-one-machine.md) had one pod of 96 nodes behind links of 20 Mbit/s, about 40% full. Restarting one server took 11 s, in which a fifth of all requests failed.
The restart changes 460 stripes several times over, and four things multiplied that.

- A stripe took about 270 B, by arithmetic, of which four fifths were ids and versions of nine or ten bytes.
- Each of three controllers sent every change to every node.
- A controller sent a change again if one heartbeat had crossed it on the way. On a full link one always has.
- A controller that had skipped a version had no change from it, so a node that stood at that version was sent the whole map.

Each node also encoded the whole map, and wrote it to its state directory, at every version.

## Options

|option|verdict|
|---|---|
|Give a node only its pod's stripes, and the slots' owners.|Not built. A voter must hold the change that it accepts, and any node's map can refill an emptied store. Both would need a new protocol. And a failover changes owners, so every node would still be told of it.|
|Share the pods among the controllers.|Not built. The vote has one timeline, so they would outbid each other, and each would still need the voters of all pods.|
|Send only the places that changed.|Not built. By arithmetic it gives 93 B a stripe by itself, or 37 with the next row. It does nothing for whole maps.|
|**Spell each id and version out once in a list of stripes.**|About 80 B a stripe, in changes and in whole maps, with no change to any type.|
|**Only a change's writer sends it at once.**|The others wait until a node has gained no version for 0.3 s, or for 1 s if they would send the whole map. A node that the writer cannot reach is that much later, unless a peer tells it first.|
|**Save the changes since the last whole map**, until they are a quarter of its size.|One more file. If it is lost, the node has an older map, as it could have before when its tmpfs was full.|
|**Plan a failover without evening the pods out**, if there are several.|Groups and moves take about two thirds of a plan. They follow in the next version.|

## Measured

The pod above, on 12 cores of a shared machine, once each. The first row is a release build. The second is a development build with the encoding, the single sender and the saved changes, which were not measured apart.

||a restart heals in|good answers in two restarts|their longest wait|a silent death heals in|good answers|
|---|---|---|---|---|---|
|before|11.2 and 11.8 s|79.3%|10.6 s|24 s|89.9%|
|after|both in 12.5 s, with the checks between|99.5%|2.3 s|10 s|91.6%|

The death is still poor on such links. Its decodes and the slow scrub do not shrink with the load, and that was not looked into.

The real controller then ran with scripted nodes, four to a host, of which one host was killed. It was a release build on a shared machine. Ranges are of three runs, and the turn that proposes was timed once.

|nodes|voters asked|the change|counting the votes|longest turn in calm|the turn that proposes: before|now|
|---|---|---|---|---|---|---|
|40|36|33 KB|0.5 to 0.6 ms|1.3 to 2.2 ms|the same code|1.9 ms|
|960|239|7.5 KB|0.6 to 0.7 ms|38 to 54 ms|84 ms|26 ms|
|4,000|999|2.1 KB|1.3 to 2.4 ms|79 to 81 ms|97 ms|40 ms|

So changes alone are small enough. A host of a larger cluster is in fewer stripes, and its failover is 8 MB for 4,000 nodes, against 7 MB for 960.

**After a kill, the shorter plan saves only about a third.** The closed connections first set off a routine plan, which finds nothing and takes 61 to 99 ms. It could be put off while a member has just gone unheard, with a bound so that a flapping node stops no drain.

## What is left

- **A failover at 4,000 nodes still takes longer than at 40.** A plan copies, checks and compares the whole map, and a routine plan that is under way delays it further. The cure is to plan only the pods that have news.
- **Heartbeats cost as much as before.** With 960 real nodes, a controller took 50% to 60% of a core in calm, on a machine that was nearly full. So one thread would not hear 4,000. Nodes could report ten times a second to one controller, and seldom to the others.
- A node's work for each version still grows with the map. In a profile of 960 nodes, its limits on memory and its list of unheard heirs led.
- A controller's loop stalled for over 0.2 s hundreds of times in those runs, where three controllers, etcd and `status` shared two cores.

With scripted nodes, a dead rack that is still being rebuilt does not delay the failover of another pod. That counts no CPU time.

**Tests.** `crates/controller/tests/scripts/announcements.rs`, and `nodes_that_have_saved_only_the_changes_of_a_large_map_restore_them_to_the_store`.
