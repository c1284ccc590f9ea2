# 1939 Events ended with their owner while no controller ran

Subject: clients. Kind: bug. State: current.

A node's own link to an owner now shows its silence too.

**Found** by a developer (a model), who looked for the mistake of witness-2 elsewhere. In the simulator, an owner ended with an unsent event while no controller ran. The subscriber stayed connected.

**Cause.** `broker/former_owners.rs` went only by the map, which no node can change.

**Fix.** It shares `broker/silence.rs` with the witnesses. An idle link shows nothing, so a node with subscribers sends each owner something every second, but only while it hears no controller.

**Test.** `a_subscriber_to_events_is_closed_if_an_owner_ends_while_no_controller_runs`.

**Cost.** Those messages, with `key-events cluster`. A link to an owner that stalls for 3 s closes the node's subscribers to events.
