# 1181 A node's address for its controller led to another cluster

Subject: operating. Kind: bug. State: current.

`flush --at NODE` through a tunnel flushed the cluster on the operator's own machine, because both had a controller at `127.0.0.1:6999`.

**Found by.** A tester of the operator's tools (a model), as runbook-1.

**Cause.** The command dialled the addresses that the node gave, and took an address for an identity. The first fix for `--at` compared addresses too.

**Fix.** The command asks the named node for its cluster's id, and talks to no controller of another. `STRIPEWELL CLUSTER` needs no login, since an operator need not have the clients' password. The comparison of addresses is deleted. A node that does not answer, or has joined no cluster, still proves nothing: refusing then would stop `init`, and every command in a disaster.

**Test.** `a_flush_does_not_follow_a_node_s_address_to_the_controller_of_another_cluster`.
