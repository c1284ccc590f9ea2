# 1968 A closed source outranked its targets

Subject: backups. Kind: bug. State: current.

A lane that a reshape has closed no longer vouches for its backup, and a new lane outranks its own node's old checkpoints like any others.

**Found by** the simulator, as seed 1000120001794 at commit 44a6013e.

**How it showed.** In a calm, two nodes kept saying that objects had vanished, and the backup fell behind. The store really preferred a checkpoint from before the reshape, and pruned every newer one. A restore would have lacked all later writes to those slots.

**Causes.**

1. An owner that missed the switch kept its lease, as in [1961](1961-a-cache-outlasted-a-switch.md). It found the targets' checkpoints above its own, took them for a rival's, and copied its old lane above them.
2. A new owner answers that in kind. But it passed over every checkpoint of its own node's log, so where one node had both lanes, the old one stayed on top for good. The same happened with no partition, in any reshape after a rival had raised the generations.

**A wrong guess.** The warning looked like a false alarm, since the simulator had not emptied the store.

**Fix.** A closed lane's lease no longer dates its backup. It therefore begins no checkpoint once it has been outranked. An owner takes a checkpoint for its own only if that has its incarnation too.

The other uses of a lease were read for the same mistake. Requests are refused by the closure itself.

**Cost.** The backup's lag counts the time for which slots are closed, which is usually milliseconds. `stripewell backup` waits until they open.

**Tests.** `an_owner_that_has_missed_a_switch_does_not_outrank_the_new_owners`, `a_new_lane_outranks_the_checkpoints_of_its_own_nodes_former_lane`.
