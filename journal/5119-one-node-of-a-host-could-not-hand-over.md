# 5119 One node of a host could not hand over

Subject: clients. Kind: bug. State: current.

A stopping node's heir is now the best node of another host.

**Found by** k132.

**How it showed.** One of a host's two nodes was restarted beside spare hosts. It ended at once, and 109 of 956 calls met a closed port.

**Cause.** The controller took the best heir of all, and declined the handover if that was on the same host. It often was, since that host has no other lane of the stripe.

**Fix.** That host is barred from the search.

**Cost.** None.

**Test.** `one_node_of_a_host_hands_over_by_itself`.
