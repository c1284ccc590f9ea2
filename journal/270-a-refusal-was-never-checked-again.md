# 270 A refusal was never checked again

Subject: failures. Kind: bug. State: current.

An idle link that was refused is dialled again.

**How it showed.** Once the simulator could refuse dials, a node stayed dead in the map long after the firewall was lifted, though the controller heard it.

**Cause.** A peer reports a refusal until a dial succeeds. One that no longer shared a stripe with the node had nothing to send it, and never dialled again.
The controller takes a node back only when its links are clear.

**Fix.** A link that was refused is dialled again, as one with a message waiting is. **Cost:** five dials a second from each such peer, until the node leaves the map.

**Test.** `a_link_that_was_refused_is_dialled_again_though_it_has_nothing_to_send`.
