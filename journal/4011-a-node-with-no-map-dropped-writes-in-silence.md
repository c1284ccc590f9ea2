# 4011 A node with no map dropped writes in silence

Subject: clients. Kind: bug. State: current.

A connection whose replies are off is closed at any refusal of a write, whoever has made it.

**Found by** record8-5.

**How it showed.** After `CLIENT REPLY OFF` at a node that had waited 1.5 s for its first map, ten increments were gone, and the connection went on.

**Cause.** Only the refusals of the node's lanes marked a request as turned away. The table of commands makes some by itself.

**Fix.** The reply that is withheld decides. **Cost.** None.

**Test.** `a_connection_with_its_replies_off_is_closed_by_a_node_that_has_no_map`.
