# 350 A predecessor that was taken for a successor

Subject: failures. Kind: bug. State: current.

With no record of its earlier ids, a node takes no map for proof of a snapshot.

**How it showed.** In the simulator, the store was set back, and every holder of a stripe was restarted without its saved map and its file `tenancy`, as a node's rejection advises.
They took their places. Then a node came back with the lost map, and after the merge a holder threw away a lane that the map counted on, though nobody had gone back to a snapshot. Every holder was open to the same.

**Cause.** The [third proof](331-a-snapshot-that-went-unnoticed.md) of a snapshot is a map that gives a node's pages to an id that it never had, in a later incarnation.
But a merge may give a new incarnation to the node's earlier id, and with no record the node did not know that id for its own.

**Fix.** A node that finds lanes and no record notes that it has unknown predecessors, and the map then proves nothing.

A node also remembered only 30 earlier ids, and that note no longer, so one that was restarted more often while a fork stayed unmerged could make the same mistake.
To distrust the map once an id is forgotten would cost every long-lived directory its third proof. So the ids that are pushed out go into a Bloom filter, which errs only by taking a stranger for a predecessor. The note fills it.

**Cost.** The file `tenancy` has a new format, 2 KiB longer. A directory that has lost it has only the other two proofs, until its lanes are given up or it is emptied.
The third misses one successor in 450 after 1,000 restarts, and one in 14 after 3,000.

**Tests.** `nodes_that_have_lost_their_records_take_no_predecessor_for_a_successor`, `a_node_takes_no_earlier_id_for_a_strangers_however_often_it_is_restarted`, `a_node_does_not_forget_that_it_has_unknown_predecessors`.
