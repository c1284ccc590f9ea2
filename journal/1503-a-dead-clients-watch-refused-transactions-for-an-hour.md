# 1503 A dead client's watch refused transactions for an hour

Subject: clients. Kind: bug. State: replaced by 1681.

A watch whose client is not heard of counts for two minutes, or for 10 s against a transaction with its own watch.

**Found** by a tester of the mended gateway (a model), as second-gateway-1. A client's host lost power with a watch open, and the key was written. Every new connection's first transaction in that slot then failed, for as long as the gateway's kernel kept the connection.

**Cause.** [1339](1339-a-gateways-link-outlasted-its-clients-watch.md) gave its doubt no end.

**Fix.** The doubt ends two minutes after the gateway's last report. The tester suggested 10 s, as for a lost mark. But a load balancer often takes longer to leave a silent gateway, which is the case that 1339 is for, and an error is better than an overwritten key. A transaction with a watch of its own gets the 10 s, since it can have lost only the first of two watches.

**Test.** `a_dead_client_s_watch_stops_no_watched_transaction_for_long`. No test waits out the two minutes.

**Cost.** A transaction that comes later than that runs without its watch. Until then, a plain first transaction in that slot still gets `UNCERTAIN`, so the tester's case fails at its 15 and 30 s.
