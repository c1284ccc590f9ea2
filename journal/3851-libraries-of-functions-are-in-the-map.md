# 3851 Libraries of functions are in the map

Subject: clients. State: current.

A library is a field of the map, so every node that can be given a slot has it. Backups do not hold it.

## The problem

A client that meets `NOSCRIPT` sends its script again. No client does that for a function: it loads a library once, and expects every replica that takes over to have it. Here any node may inherit a slot, including one that joins tomorrow.

## Where a library lives

|option|verdict|
|---|---|
|In each node's cache, as scripts are.|An heir or a newcomer would lack it.|
|As hidden keys in every lane.|Backups would have it. But one load would be thousands of writes with no common moment, and every reshape, flush, restore and count of keys would need a rule for them.|
|In `ClusterSettings`.|The least code. But a change carries the settings whole, and every failover changes them, so each would send all libraries to every node and voter.|
|**In a field of the map's own.**|Chosen. A change carries it only if it differs, and copies of the map share it. It is empty until cluster version 4, so the upgrade rolls.|

All libraries may take 256 KiB, since every whole map carries them, and etcd takes 1.5 MiB in a request. A change goes the way of `CONFIG SET`: the node names the revision that it saw, and its request waits until its own map shows the outcome.

## What clients send

Cluster clients send a change to every master, and fail if any answer is an error. With one library for all, the second master would say "already exists" or "not found". So a request states an outcome, and succeeds if that holds already: the same text needs no `REPLACE`, and the map remembers the last 64 deleted names. This also gives the order that clients need, since a master answers only once it can run the new text. A gateway asks every master for the same reason.

## Running a function

Nothing outlives a run in this interpreter, which is what makes a rollback and a fork simple. So a call runs the library's body again, and then the function. The body gets no input and a fixed seed, and may run no command, so it registers the same functions everywhere. The price is that variables do not last between calls, and that a costly body is paid for in each. To keep a heap between calls would have made state that no parity protects, and that a rollback cannot undo.

A compiled library is cached among the scripts, under a digest that no `EVALSHA` can spell.

## Backups, standbys, exports and imports

They hold lanes, and are read with no map. To add libraries needs a new kind of object, a writer for it, and a rule for restores to a moment, and that was not built. As with users, the operator moves them: `FUNCTION DUMP` and `FUNCTION RESTORE` work to and from Valkey. So that nobody finds out too late, `stripewell backup` says so if the cluster has any library, and both kinds of import say so if the source has. A restore leaves the map's libraries alone.
