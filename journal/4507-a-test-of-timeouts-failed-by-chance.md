# 4507 A test of timeouts failed by chance

Subject: testing. Kind: bug. State: current.

The test pushed over a connection that was older than its node's lanes, and ignored the `ASK` that it could get.

**Found by** CI, which refused a whole batch of work for it (k141). That run's output is gone, so the cause is from reading.

**Cause.** `a_timeout_holds_for_every_node_and_closes_only_clients_that_are_idle` connected as soon as a restarted node served one key. Its `LPUSH` could then be redirected, and the blocked client waited in vain. A stall of 2 s could also let the timeout close the test's own connection.

**Fix.** It waits until no lane moves, and uses each connection as soon as it is made. It is stricter too: the push must give 1, the blocked client must be listed, and its reply must be the element. Any reply used to pass.
