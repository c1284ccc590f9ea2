# 832 Timelines that the vote cannot settle

Subject: map. State: current.

The members file records the latest version, so old state directories cannot fork the map after their loss was accepted, and a store that is set to an abandoned version gets the nodes' map.

A version that the last resort has made was chosen by no majority. Two faults came of that.

## Old directories return to an old store

[800](800-a-separate-check-of-the-vote-and-readiness.md) found this by reading. The loss of five state directories of six is accepted, and the cluster goes on. Later those directories and an old store are put back, and the five are started first.
They are a majority of the old version and know of no successor, so they choose a second one. Every write since the loss reads as it was before, and the sixth node is turned away.

To those five and the store, this is exactly a restart of every node with one machine dead, which must be served. So only some other memory can help.

|option|verdict|
|---|---|
|After a restart of most voters, wait a while for the others.|It narrows a window, and slows every restart with a dead host.|
|Go on with restarted voters only if every stripe has k places.|The returning directories may well have that.|
|Mark the versions of the last resort in the map, and record only those.|It needs a field in the stored map, and tells no more than the next row.|
|**Record the latest version in the members file.**|Built.|

A recorded version that is later than the store's is no fault by itself: a node usually has it, or the voters have accepted the change and a controller finishes it. So the controller still asks for promises.
It stops only if a majority has promised and none names a change. Had a majority chosen the successor, one would have. The status then says to start the newer nodes, or to remove the file in order to go back.
The last resort is not held up, since [unverified stripes](722-lanes-that-nothing-can-vouch-for.md) already cover it. The file is now rewritten for each version, off the event loop, and an old store does not lower its version.

**What is left.** With no members file, or with one that is set back too, nothing that is heard can tell. The promises say so. Since [921](921-a-controller-on-etcd-records-the-version.md) a controller on etcd has one by default.

## A store that is set to an abandoned version

Every process had forgotten the last versions, the cluster went on from an earlier one, and the store was then restored from a copy of a forgotten one. The controller took every node for a stray, and advised `accept-loss`.

It now replaces the stored map if a node shows a later version on another timeline, that map's majority is heard on it, and no node is heard on the store's. That is what the operator had to do by emptying the store.
Versions jump to the clock, so the later timeline has the higher number. That also keeps two controllers from overwriting each other for ever: the side that stands still stays behind.

## A new cluster beside unheard members

I looked again at what [721](721-an-empty-store-takes-only-a-named-cluster.md) leaves: `init`, or a bare `--nodes` across machines, when the store, the members file and every member are out of reach. It cannot be made harmless.
The fresh nodes and the controller have exactly the inputs of a first start. A backup at the same URL would be one more trace, but the controller never opens it, and a new cluster beside an old backup is also how a restore begins.

## Tests

`the_map_does_not_fork_when_state_directories_come_back_after_their_loss_was_accepted`, `a_version_that_only_the_members_file_and_the_voters_remember_is_finished`, and the former known bug `a_store_that_is_set_to_an_abandoned_version_is_given_the_nodes_map`.
The simulator's controllers keep their recorded versions through restarts, so any seed fails in which the record stops a map needlessly.
