# 4906 A node that was called dead left a subscriber out

Subject: clients. Kind: bug. State: current.

A subscriber that a dead member never heard of is closed when that member leaves the map.

**Found by** messages10-4, on real processes. A firewall that rejects made a living node look dead. It answered a `PUBLISH` 1.3 s later, and a subscriber that had come meanwhile missed the message, and was never closed. 0.4.0 has it too.

**Cause.** A member that was dead before a subscription, and stayed so, was taken to have published nothing since. That is a guess, as [1349](1349-a-node-that-was-called-dead-went-on-publishing.md) had shown elsewhere.

**Fix.** Such a member is waited for as a silent one is, and its leaving closes those subscribers.

**Cost.** A client that subscribes while a dead node is still in the map may be closed once more, some seconds later. That concerns patterns, and channels whose home the dead node was.

**Test.** `a_subscriber_is_closed_if_a_node_that_was_wrongly_called_dead_leaves_the_map`.
