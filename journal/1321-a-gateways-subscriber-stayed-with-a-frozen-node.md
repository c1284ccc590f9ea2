# 1321 A gateway's subscriber stayed with a frozen node

Subject: clients. Kind: bug. State: current.

A subscriber's link is pinged every second.

**Found** by a tester of leads (a model), as leads-9. For 60 s a subscriber got no message and stayed connected, while its pings were answered by another node.

**Cause.** The watch on silence looks only at links with requests in flight.

**Fix.** The link pings its node, unless it is not being read because its client is behind. It ends, like any other, once the node is silent and has left the map.

**Test.** `a_gateway_closes_a_subscriber_whose_node_hangs`.
