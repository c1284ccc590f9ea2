# 589 A node that a merge lists again

**How it showed.** In random forks of a narrow code, a running node stayed silent for good after the merge. It and its peers called each other's frames malformed.

**Cause.** One side had dropped the node, and its members had forgotten their streams to it. The merge lists it again under the same id, and it has forgotten nothing. Only narrow codes were tried, but the cause is not theirs.

**Open,** and no fix was tried. Both ends would have to begin the stream again, which needs a new field in the handshake. A restart gives the node a new id, and ends it.

**Tests.** `known_bug_a_node_that_a_merge_lists_again_stays_cut_off_from_its_peers`, `a_node_that_a_merge_lists_again_is_of_use_once_it_is_restarted`.
