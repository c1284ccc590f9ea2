# 2052 A dark sender's gap was never told

Subject: clients. Kind: bug. State: current.

A witness now tells of a gap once the sender has been out of its reach for 3 s, whatever the map says.

**Found** by a tester who kept a record of requests (a model), as witness-2. A link was down for 0.3 s, a `PUBLISH` was answered, and its host then lost its power. The subscriber got the messages before and after that one. It was closed after 30 s with spare hosts, and was still open after 100 s with none. With no controller, a plain `kill -9` did the same.

**Cause.** [A witness](1329-an-answered-message-ended-with-its-node.md) waited for the map to call the sender dead, or to drop it. A host with no power is only ever silent, and stays in the map while it has lanes. The test of that mechanism started the host again, and the simulator judges subscribers only after the faults are healed. So neither could see how long the wait was.

**Options.** To tell of every backlog that is 3 s old needs no probe, but would close the subscribers of each node that is paused for that long, though all their messages are waiting for them. To go by the map's word `Silent` fails with no controller.

**Fix.** A witness sends the sender a barrier each second, so that its own link shows whether the sender is there. It tells of the gap once for each silence of 3 s. To repeat that would close a node's subscribers without end beside a dead host.

**Cost.** Subscribers are closed if a node that owes them messages is paused for over 3 s, though it would have delivered them. Nothing is sent while no feed is stalled.

**Test.** `a_subscriber_is_closed_if_the_host_that_owes_it_a_message_stays_dark`.
