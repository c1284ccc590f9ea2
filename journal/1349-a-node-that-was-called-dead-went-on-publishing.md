# 1349 A node that was called dead went on publishing

Subject: clients. Kind: bug. State: current.

A node that hears no controller and misses most of its peers takes no messages, and "dead" is no longer taken for final.

**Found** by a developer (a model), in a sweep of the simulator. About one seed in 2,000 lost an answered message at a subscriber that stayed open. After [1341](1341-a-sender-ended-with-all-its-witnesses.md), seeds 91012741 and 91021189 still did, of about 3,000 that have messages.

**Cause.** A firewall rejected the connections of some nodes with no lanes, so the map called them dead, and later dropped them. They went on answering publishers, as each other's witnesses, since only a node that is cut off from one of its own stripes refused. The subscriber's node had assumed a gap when they "died", but its clients had subscribed again since.

The same mistake, that a dead node has ended, was in three more places:

- A message for a dead node was answered with no witnesses, though that node can come back with its subscribers.
- A witness forgot a dead sender's backlog once it had told of the gap.
- The count of ended hosts left out a dead node's removal.

A message that was dropped for a full feed was also answered before any witness knew.

**Fix.** A node refuses messages and subscriptions while it hears no controller and misses most of the peers that it has links to. A node's death and its removal each count as its end, and only its removal spares its messages their witnesses. No subscription waits for a dead home, so a member that comes back from the dead closes all subscribers.

The refusal alone was not enough: an idle node finds its links broken only by the message that it has just taken. So its witnesses do not count either. To require a controller would stop all messages whenever the controllers are down.

**Test.** `a_few_nodes_that_are_cut_off_together_answer_no_publisher` and `subscribers_are_closed_if_a_member_that_was_called_dead_comes_back`.

**Cost.** With no controller, a node that has lost most of its peers answers `PUBLISH` with `CLUSTERDOWN`. After a crash, the first messages for the dead node's channels wait for witnesses.
