# 5059 A busy node passed for a failed one

Subject: overload. Kind: bug. State: current.

A gateway asks a node whose shared link is silent whether it is only busy.

**Found by** fronts8-17.

**How it showed.** In about half of all surges of scripts, a gateway refused nothing, and its last reply came 11 to 25 s late.

**Cause.** A gateway puts no queue down to load just after a shared link has been silent for 0.4 s. A trace showed such silences of 0.40 to 0.61 s throughout a surge, and the count of clients that outran the node fell to zero after each. A link that has run costly scripts waits that long in the node's fair queue.

**Fix.** A link that has been silent for 0.1 s has `BUSY` asked on another. The node says yes if requests queue for its time, it has no pause and no lane that lacks pages, and it awaits no verdict on a peer. For 0.5 s after that, silence is no sign of a failure.
To count only a node that is silent on all its links would not do: one whose parity has died answers on some, and the queues behind that failover would be refused.

**Cost.** Five questions a second to each such node, from each thread. A node of 0.4.0 gives no answer, and is treated as before.

**Test.** `a_shared_link_s_silence_is_no_sign_of_a_failure_if_its_node_is_only_busy`.
