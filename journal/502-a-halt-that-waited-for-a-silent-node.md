# 502 A halt that waited for a silent node

Subject: failures. Kind: bug. State: current.

A link to it keeps no other node out.

**How it showed.** In seed 1018695 a stripe stayed halted after the network had healed, and `status` asked for a running node to be restarted.

**Cause.** That node had been put out for its links, and one of them led to a host that then lost power. In a congestion a silent node is given up only after 10 s.
Until then its stalled link kept the other out, being [older than the congestion](486-a-cut-that-congestion-excused.md).

**Fix.** While a stripe is halted, a link keeps nobody out if its other end has been silent for half a second, to its peers too. That is already so in a calm pod.

**Cost.** If the silent node wakes and the link is still broken, the other must be put out again, which takes up to 10 s in a congestion. So the rule holds only during a halt.

**Test.** `in_a_halt_a_node_is_not_kept_out_for_its_link_to_one_that_has_fallen_silent`.
