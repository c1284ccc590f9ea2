# 4026 A gateway's last try outlived its client

Subject: clients. Kind: bug. State: current.

A write whose client has given up is stopped 0.1 s after its first try, and a node runs nothing of a link that has been reset.

**Found by** record8-6.

**How it showed.** As an outage ended, one or two of 70 writes that had timed out at a gateway undid their clients' later ones.

**Cause.** The gateway left each try at its node for 0.1 s, and a write that keeps being refused always has a young try. And a node took a link that was reset within 0.2 s for a client that had written and closed.

**Fix.** The patience counts from the call's first try. A reset link's input is dropped, even what the node has yet to read.

**Cost.** In an outage, shared links are reset more often. Their other writes have tickets, and are sent again.

**Test.** `a_node_runs_nothing_of_a_link_that_its_gateway_has_reset`.
