# 412 A probation with nothing to compare

Subject: failures. Kind: bug. State: current.

A node with one peer calls none slow.

**How it showed.** In the simulator a node that had recovered stayed on probation for good, and so held no lanes.

**Cause.** Every node of its pod probes such a node. Two spares held no lanes, and had no other peer. A lone peer was late whenever it took 15 ms, and on this network every round trip did.

**Fix.** A node that has timed only one peer judges none. At first it counted its links, but a spare keeps one to any peer that has asked it for the map. The nodes that hold lanes probe the suspect too, and can compare.

**Cost.** In a cluster of two nodes, neither is ever named as slow. It has nowhere to move a lane.

**Tests.** `a_probation_ends_on_a_slow_network_beside_nodes_that_hold_no_lanes`, `a_peer_is_not_late_beside_one_that_has_never_been_timed`.
