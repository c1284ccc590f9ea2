# 627 A timeline that nothing remembered

Subject: map. Kind: bug. State: open.

Open: no rule can tell it from a blackout.

**How it showed.** Seed 10916354 ends with a stale read at 2+3, and f99dd13b fails it too. A script shows the same at 4+2.

1. An owner is cut off and replaced, and its heir saves writes.
2. The store is set back to before that, and the controller is restarted.
3. Every node that has had a later map dies, with no state directory. In the seed that is seven of eight.
4. The old owner is heard again. Its stripe has halted, and `accept-loss` gives up the other lanes.

The old owner's lane is kept, and is not listed. It answers with the values from before it was cut off.

**Cause.** Only its stripe's other holders, the controllers and the store can tell an owner that it was replaced, and all have forgotten.

**Open, since no rule can tell.** Leave out the heir and the setting back, and it is a blackout that one node has outlived. Its lane is then up to date, and [must be kept](../docs/promises.md#4-beyond-m-failures-keys-are-refused-rather-than-answered-wrongly).
The two histories leave the same map, the same pages and the same empty processes, so whatever keeps the lane in one keeps it in the other. Only the operator knows that the store was restored.

|considered|why not|
|---|---|
|Empty the lane whenever the controller cannot confirm its map.|That deletes good keys after every such blackout, to hide old ones after a far rarer event.|
|Keep the latest version in the members file.|That is one more store, which can be lost or restored with the first. It would also have to be synced at every controller before any node hears of a failover.|
|Look for the heir's checkpoints in the backup.|There may be no backup, or no checkpoint yet.|

The simulator does not excuse it, so the seed still fails.

**Tests.** `known_bug_a_replaced_owner_is_trusted_if_the_store_and_all_other_nodes_forget_its_heir`, and for the history that looks the same `the_only_node_that_outlives_a_blackout_keeps_its_keys`.
