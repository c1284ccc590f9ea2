# 740 The upgrade from the first release

Subject: formats. State: current.

The protocol breaks once, and each process converts the map that release 0.1.0 stored as it reads it, so the upgrade is to stop everything and start the new build on the same directories.

## The problem

The vote changed the map and the messages, and its prototype kept the number 1 for both. It could not open what release 0.1.0 (d1a272ec) had stored, and no test said so, because the test of upgrades built one source twice.
An audit had found the same between d1f111d and the release: the later build called the earlier one's map damaged, and its backup empty.

A rolling upgrade was ruled out from the start. An old controller changes the map with no vote, so one timeline cannot be promised while one runs.

## Reading version 1

|option|verdict|
|---|---|
|Mark the differences with `AddedField`|It cannot remove a field. The merge's state would stay in today's types for ever.|
|A command that migrates the files|It is one more step on every server, during the outage, and it can be killed half way.|
|Frozen types, converted on reading|Chosen. No file is rewritten in order to migrate it: the next ordinary change of the map is simply stored in version 2.|

The conversion keeps the map's version, so the store's copy and each node's convert to the same map, and a store that is behind or empty is mended as on any other day.
It converts each member, each stripe and the settings alone, so etcd's changes convert one by one and go through the ordinary replay.

Only the types that differ are copied. The others are shared with today's map, and a test samples the frozen map and compares it, names and bytes, with the release's own golden file. So a change to a shared type fails a test.

## Who votes on a converted map

The first plan gave a converted map nine voters, by a frozen function. On paper that had a hole. If the servers are stopped before the controller, those that stop first keep an older map.
If the store is then emptied and they start first, they may hold seven of the nine seats, and give a successor to a version that already has one. The release guarded against this with a majority of members.
I meant to seat every host for that one vote. Then the vote itself moved to a majority of places (journal/701), which needs nothing in the map, and none of this was built.

A voter is known by its vote id, which a state directory passes from process to process. The release had none.

|a converted member's vote id is|verdict|
|---|---|
|its node id|The first plan. A node that had just been restarted is in the map under two ids, or under another id in a store that is a version ahead. Its directory can adopt only one.|
|its socket id|Chosen. Successive processes at one address share it.|

To use a vote id is to claim to remember its votes. So a directory adopts one only while its `tenancy` is in the release's form, which proves that it has cast no vote since. The vote is written first and `tenancy` second, so a kill between the two repeats the adoption.
With the adoption taken out, the upgrades that have m hosts dead never serve a key.

## Going back

|option|verdict|
|---|---|
|Keep storing version 1 until an operator raises it|It needs a conversion in each direction, and every new meaning in the map would have to wait for the raise. That is code that only lets an old program run. Not built.|
|Rewrite every file at the first start|A node that was started by mistake would spoil its directory for the release.|
|Leave the files readable until the cluster moves on|Chosen.|

A new node does not rewrite the map that it found, and the release still reads the new `tenancy`. A new controller writes no map without a quorum of new nodes.
So the release can be started again until new nodes have met a new controller. That covers an operator who begins a rolling upgrade out of habit, and a map that is refused.
Afterwards the way back is a backup, whose format has not changed: a test has the release restore what this build wrote.
The audit's script also starts the old program after the new one has served, and that step fails by this decision.

## How long keys are out

Ten hosts at 6+2 held 1 GB in 128,000 keys, as processes on four cores of a busy machine. The new build had debug assertions. The time runs from the first signal until 4,000 sampled keys had all been read, and that reading takes about 0.1 s.

|restart|three runs, taken alternately|
|---|---|
|the release to this build, by `SIGTERM`|0.70, 0.73 and 0.71 s|
|the release to this build, by `kill -9`|0.79, 0.78 and 0.82 s|
|the release to itself, by `SIGTERM`|0.71, 0.71 and 0.75 s|

So the conversion adds nothing that shows. The tests, with eight nodes under load that are stopped one after another, took 0.9 to 1.1 s with a folder, and 0.9 to 1.3 s with etcd. Nothing was measured at the size of a real server.
On the vote's prototype, one run with etcd after `kill -9` took 5.5 s. I did not find the cause. The roll call between two controllers had a timeout of 5 s, and has since been deleted.

## Wrong guesses

- I expected a cluster at 3+2 on five hosts to take writes after an upgrade with two hosts dead. It only reads, as it does without an upgrade, since a write would have no parity. The new test was wrong.
- I expected a bare `restore` to do for a cluster with no state directories. The new cluster has a new id, so it needs `--from`.

## What is left

The release's last version of the map was never voted on. If it had reached only a minority, and the store is emptied too, the majority goes on without it, and the nodes that have it are turned away until their directories are emptied.
This follows from the design, and was not played. Nor was an upgrade in the middle of a restore.

## Tests

`crates/stripewell/tests/real/released` runs the release's own program: a clean stop and `kill -9`, with a folder and with etcd; m hosts dead; a store that is emptied, behind or ahead; in mid-rebuild and mid-drain; a new build that is killed ten times as it starts;
going back; refusals in both directions; a backup across the upgrade; and the crossing from 2+2. `saved_files.rs` opens files that the release wrote, and needs no git history.
