# 1601 A late newcomer kept no record of a loss

Subject: map. Kind: bug. State: current.

The map now names the version that gave voters up, and every later newcomer records it on its host's disk.

**Found by** a tester of [1453](1453-a-host-remembers-an-accepted-loss.md) (a model), as second-core-3.

**How it showed.** Four of seven hosts lost their mounts. The operator accepted the loss, and only then started those four, empty. Later the old directories and an old store came back, with no other trace of the loss in reach. Over half of the keys read their old values.

**Cause.** A node wrote `CLUSTER.loss` only if it had voted in the last resort.

**Fix.** A version that needs an operator's word for some state directory is noted in the map, as `voters_given_up_at`. Each node that joins with no member's memory records it, with or without a state directory, unless its host has that record already.

|option|verdict|
|---|---|
|Every newcomer records the version in which it joins.|It needs no field. But each growth would leave files in home folders, and wait for a disk in the node's loop.|
|The controller tells each newcomer.|A controller keeps no state that outlasts it.|
|**A field of the map.**|Built. It exists from cluster version 3 on. Below that, only the voters' rule applies.|

**Beside it.**

- The record was renamed into place with no sync, so a power cut could leave it empty. The members file synced its contents, but not its folder. Both now share the map's way of saving, `durable_file::replace`. No test cuts the power.
- While a record stopped the map, `status` and `accept-loss` advised restarting nodes that were already running on their directories. Both now give the real reason.

**Test.** `a_host_remembers_a_loss_that_was_accepted_before_its_node_was_started`.

**Cost.** After such a loss, the first new node of each host waits for two syncs as it joins. A node with no state folder logs a warning.
