# 350 A predecessor that was taken for a successor

**How it showed.** In the simulator, the store was set back, and every holder of a stripe was restarted without its saved map and its file `tenancy`, as a node's rejection advises.
They took their places. Then a node came back with the lost map, and after the merge a holder threw away a lane that the map counted on, though nobody had gone back to a snapshot. Every holder was open to the same.

**Cause.** The [third proof](331-a-snapshot-that-went-unnoticed.md) of a snapshot is a map that gives a node's pages to an id that it never had, in a later incarnation.
But a merge may give a new incarnation to the node's earlier id, and with no record the node did not know that id for its own.

**Fix.** A node that finds lanes and no record notes that it has unknown predecessors, and the map then proves nothing. The note is kept among its earlier ids.

**Cost.** For its next 30 ids, such a directory has only the other two proofs.

**What is left.** By reasoning only: a node remembers 30 earlier ids, so one that is restarted more often than that while a fork stays unmerged could make the same mistake.
To distrust the map once an id has been forgotten would cost every long-lived directory its third proof. `known_bug_a_node_that_is_restarted_over_thirty_times_takes_its_first_id_for_a_strangers` shows the forgetting.

**Test.** `nodes_that_have_lost_their_records_take_no_predecessor_for_a_successor`.
