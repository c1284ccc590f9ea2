# 1340 Events ended with their node

Subject: clients. Kind: bug. State: current.

The subscribers to events are closed when an owner fails, unless it had said that it had sent all its events.

**Found** by a reader of changed tests and promises (a model), as G2. With `key-events cluster`, an owner answered a write and died before the event had arrived. The subscriber at another node stayed connected.

**Cause.** [Witnesses](1329-an-answered-message-ended-with-its-node.md) protect only a message whose answer waits for it. A second way showed on reading: an owner drops the events of a write that it cannot see saved, though its heir may save that write.

**Options.**

|option|verdict, by reasoning|
|---|---|
|A write's answer waits for its events.|One paused subscriber's node would stall every writer. An expiry has no answer to hold, and is what most programs listen for.|
|Save the events in the lane, for the heir to send.|The heir cannot know which have arrived, so some would come twice. It also needs a new format.|
|Close the subscribers to events when an owner fails.|Chosen. In Redis Cluster they lose their connection to that owner just so.|

**Fix.** `broker/former_owners.rs`. Each node counts every owner as owing it events. If an owner ends, or stays silent for 3 s, the node closes each subscriber whose channels or patterns could match an event. A member that owns no lane is sent a barrier that it answers behind its last events, and then owes nothing. So a drain, a planned stop with heirs and a short pause close nobody.
An owner that drops events tells all members of a gap in events.

A farewell from the stopping node was the first design. But a node that has skipped a version of the map cannot know whether the sender has owned a lane since. To ask again is simpler than to track that.

**Tests.** `a_subscriber_is_closed_if_the_event_of_a_node_s_last_write_ends_with_that_node`, `only_subscribers_to_events_are_closed_if_an_owner_falls_silent_for_good`, `a_subscriber_is_closed_if_an_heir_saves_a_write_whose_owner_has_dropped_its_event`, and `an_owner_s_brief_silence_and_its_planned_stop_close_no_subscriber_to_events`.

**Cost.** With `key-events cluster`, each crash of an owner closes all subscribers to events, and so does a restart with no heirs. They miss what happens while they connect again, but know it. Protocol version 3 gains a field in `Barrier` and in `Gap`.
