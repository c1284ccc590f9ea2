# 220 A node that went back to a snapshot gave old values

Subject: failures. Kind: bug. State: current.

A peer or a controller that has heard a later state makes it give up its lanes.

**How it showed.** A parity was set back to a snapshot of its memory, while its owner died and the other parity was paused. The heir took its word, and the old values stayed for good.
An owner that was set back halted its stripe.

**Cause.** The node keeps its id. A busy link did show the gap, but that was taken for a malformed message, and an idle or a new link shows nothing.

**Fix.** There are two proofs, and on either the node gives up its lanes and joins as a new one, which is one failure.

- A peer acknowledges bytes that the node has not sent. A gap in what it receives is no proof, since a peer that was itself set back causes that too.
- A controller has had a higher number in a heartbeat than the node's own. [331](331-a-snapshot-that-went-unnoticed.md) adds a third proof, from the map.

After a pause, or the loss of every controller, the node asks for that number. Until it has an answer it answers no fence or returning holder, and after a pause asks for no lease.
It stops waiting after a second, or once every controller's port is closed, since reads and takeovers must go on without controllers.

**What no fix can cover.** A node that is set back is, bit for bit, one that was paused at that moment. Only a process that has heard it since can tell the two apart.
If none of those can be reached, to refuse would also refuse after every pause in which they are away, which promise 3 forbids. That leaves a snapshot of a whole cluster, and a node that reaches no such peer or controller within a second.
A controller cannot tell if the snapshot is younger than the last heartbeat, a tenth of a second. And if the machine's clock hides the gap, the node may answer before it has noticed its connections break, as it may then under an old lease.

**Cost.** After a pause, one round trip to a controller before the first request, or a second if none answers. One field and two messages.

**Tests.** `a_parity_that_is_set_back_gives_no_old_value_to_the_heir_of_a_dead_owner`, `an_owner_that_is_set_back_serves_no_old_value_while_its_parities_are_paused`,
`an_owner_that_is_set_back_asks_for_no_lease_on_links_that_were_idle`,
`keys_are_refused_if_the_last_parity_of_a_dead_owner_is_set_back`, `a_node_that_is_set_back_is_found_out_by_its_peers_if_no_controller_can_tell`.
