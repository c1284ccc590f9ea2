# 242 Nodes that only the controller could not hear

Subject: failures. Kind: bug. State: current.

Peers relay their reports, and pass them the map.

**How it showed.** Two hosts reached their peers and clients, but not the controller. A third died, and its keys in stripes with those two were never served.

**Cause.** Such a node was neither replaced nor counted as sound, so the stripe seemed to have under k places.

**Fix.** After half a second of silence, or two if the connection is open, a controller asks two peers that have no stall with the node to relay its heartbeats and statistics. It then counts as heard, in plans and in `status`, which warns of it.
The node and its relay first catch up with each other's maps. So it follows every change, and a later map than the store's still stops all planning.
Heartbeats are numbered, and one that another has overtaken is ignored. Replacing such nodes instead would have spent protection on healthy ones, and set controllers against each other.

**Cost.** Four new messages, and a number in each heartbeat. Up to twelve peers, where it was three, may dial a node that has gone.

**Tests.** `nodes_that_only_the_controller_misses_block_no_takeover_and_finish_their_rebuilds` and the three after it, and `a_peer_relays_a_nodes_reports_for_a_while_and_the_two_share_the_later_map`.
