# 320 A node that was restarted empty answered for its address

Subject: clients. Kind: bug. State: current.

It flushes and counts nothing while its predecessor still has lanes.

**How it showed.** A node with no state directory is started again, and joins while the map still gives lanes to the process before it. It said OK to `FLUSHALL`, and 0 to `DBSIZE`, with none of those lanes.
Their keys then came back at the heirs. In a halt it did the same for its lost lanes, so a client whose older map lacked the node at which those are shown got no error.

**Cause.** Clients know nodes by address. A node refused to answer for its predecessor's lanes only if that one had a state directory.

**Fix.** It refuses for any predecessor's: with `TRYAGAIN` until they have been replaced, and `CLUSTERDOWN` if they are lost.

**Cost.** In a halt, such a node refuses its sweeps too.

**Test.** `a_node_that_was_restarted_empty_answers_for_none_of_the_lanes_of_its_address`.
