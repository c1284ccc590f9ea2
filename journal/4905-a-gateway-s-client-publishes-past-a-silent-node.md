# 4905 A gateway's client publishes past a silent node

Subject: clients. Kind: bug. State: open.

A subscription that is made while a node is called silent can miss that node's messages, and get a later one of the same client from another node.

**Found by** messages10-3, on real processes. 0.4.0 has it too.

**Cause.** The node is cut off from its peers and the controllers, but not from the gateway. It does not know of the subscription, so it answers the `PUBLISH` and [owes nobody](2250-a-publisher-leaves-a-node-only-once-that-owes-nothing.md). The subscriber's node lets a gateway's message pass unless the member that it [waits for](4900-a-subscription-does-not-wait-for-every-node.md) was called up.

**Options,** none of them built.

|option|verdict, by reasoning|
|---|---|
|Close the subscriber at any gateway's message while a silent member is missing.|One line, and exact. But no new pattern would work for a gateway's publishers while a dark host is in the map, which in a lost zone is for good.|
|Have a node that hears no controller send a gateway's messages to all members.|It takes 3 s to notice, and is called silent after 0.5. With the controllers down, every message would go to every node.|
|Have the stamp name the nodes at which its client has published since the subscription could have been made.|Exact, and it closes only those who may have missed something. It changes the gateway's link and `Deliver`. This is the one to try.|

**Test.** `known_bug_a_gateway_s_message_passes_one_that_a_silent_node_has_answered`.
