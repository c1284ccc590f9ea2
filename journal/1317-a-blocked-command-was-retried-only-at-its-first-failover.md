# 1317 A blocked command was retried only at its first failover

Subject: clients. Kind: bug. State: current.

A try that has waited renews the time for retries.

**Found** by a tester of the gateway (a model), as gateway-11. `XREAD BLOCK 0` got `CLUSTERDOWN` at once when its node died, if it had followed a move over 3 s before.

**Cause.** The deadline was set at the first redirection, and never again.

**Fix.** A redirection of a blocking command sets none, and a try of over 2 s clears it. No node holds a request for that long and then refuses it.

Beside it, a blocked client's whole wait counted as its node's silence, so a node that had just been drained got no time to answer. That time now counts from when the map is seen to lack the node.

**Test.** `a_blocked_command_gets_its_whole_time_again_at_each_failover`.
