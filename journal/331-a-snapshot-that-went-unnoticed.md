# 331 A snapshot that a controller could have told, and did not

Subject: failures. Kind: bug. State: current.

Only a controller that was listening confirms, and the map is a proof too.

**How it showed.** In the simulator, a node that was set back gave old values in two cases that [220](220-a-node-that-went-back-to-a-snapshot.md) had missed.

- A controller that had just started answered first. The parity took that for confirmation, and answered a fence before the other controller was heard.
- The snapshot was from before the node's last restart. Nobody remembered its id, so it joined as a new node, and took its lane back on the old files.

**Cause.** The lack of a proof was taken for a confirmation, even from a controller that had never heard the node.

**Fix.** Only a controller that has had the node's very last number ends the wait early. Until then heartbeats carry none, so that no controller learns it from the node that asks.
And the map is a third proof: it names each lane's pages by their origin. If it gives the pages that a node holds to a later id that the node never had, a later process has used its directory.
That holds only while it [knows its earlier ids](350-a-predecessor-taken-for-a-successor.md).

The simulator now counts any proof as a violation unless a node was really set back, so every seed looks for false ones.

**Cost.** A node that wakes to find only new controllers waits the whole second. If it has lost its last heartbeats with its connections, so do the fences that come to it.

**Tests.** `a_controller_that_has_not_heard_the_node_before_does_not_end_its_wait`, `an_owner_that_goes_back_to_before_its_last_restart_serves_no_old_value`.
