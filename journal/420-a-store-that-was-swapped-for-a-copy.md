# 420 A store that was swapped for a copy

Subject: backups. Kind: bug. State: current.

Owners must see each other's new marks, and their own new segments.

**How it showed.** One node's backup directory was swapped for a copy of itself. `backup` succeeded, and a restore lacked that node's later writes.
If the right directory was then put back, or the store was set back under every node, the log had a gap, and `status` still called it current.

**Cause.** A node looked for the start of its own checkpoints, and for any of the others' ([235](235-status-claimed-more-than-a-restore-gave.md)). A copy has all those.

**Fix.** With each survey an owner renews a *mark*, an empty object that names the operator's latest round, and lists the others'.

- A round ends only once every owner has seen every other's mark of that round. So `backup` is misled by no copy that was swapped in before it began.
- An owner that sees most marks stand still through three surveys withdraws its reports. One that sees a few stand still names their owners, whose reports then count for nothing. That finds a copy which is kept up to date from the store, too.
- A survey also lists the node's segments since the last one. If a checkpoint needs one that is missing, the lanes are copied again.

**Cost.** Two listings, a write and a delete for each node every 5 s. A round takes one or two more surveys, 0.1 s apart. One more field in the nodes' statistics.
If one node's store fails for 20 s, `status` calls its lanes missing from the backup, and not just behind.

**What is left.** `status` takes up to 20 s to notice, for the reason that [228](228-a-backup-that-was-outranked.md) gives. The moments in a gap stay lost, and `backup verify` names it until it is pruned.

**Tests.** `a_store_that_is_swapped_for_a_copy_under_one_node_is_noticed`, `no_round_ends_in_a_store_that_has_just_been_swapped_for_a_copy`, `a_copy_that_is_kept_up_to_date_from_the_store_is_noticed_by_the_other_nodes`,
`segments_that_went_to_a_copy_for_a_moment_are_missed`, `a_store_that_is_set_back_under_every_node_is_filled_again`.
