# 1308 One connection's messages overtook each other

Subject: clients. Kind: bug. State: current.

A client's messages keep to one node until that node has stopped.

**Found** by a tester of the gateway (a model), as gateway-5. With one node paused, a subscriber got 0, 2, 1. A tester of recorded histories (a model) saw it in seven episodes.

**Cause.** Any failed link, and any `AUTH`, made the gateway choose another node for the client's messages. The former node still had some to deliver, and messages of two nodes have no order.

**Fix.** The node that has taken a client's message keeps that client. It is left only if nothing listens at its address, or if it says `LEAVING` in a planned stop. If it stays silent or cut off for 3 s, the client gets `CLUSTERDOWN` and is closed, since a new connection has no earlier messages.

To close the publisher at the first failure was simpler, but most pauses end within the 3 s, and a planned restart must close nobody.

**Cost.** A publisher whose node is frozen waits 3 s and reconnects, where it used to move on within a second.

**Test.** `a_client_s_messages_go_to_no_other_node_while_its_first_may_still_deliver_some`.
