# 1331 A transaction ran without its watch after a gateway restarted

Subject: clients. Kind: bug. State: current.

A gateway has the nodes keep the same marks for ioredis's watches as they do for their own clients.

**Found** by a tester of applications (a model), as apps-2. A gateway restarted between `WATCH` and `MULTI`. ioredis connected again in silence, and its transaction overwrote a confirmed write.

**Cause.** A node marks the watches of ioredis in the lane, and refuses a connection's first transaction if its mark is lost. The gateway's links hid the library from the node.

**Options.** A stopping gateway could wait for every watch, but that does nothing for a crash. It cannot remember watches, since it keeps no state, and the client may come back through another gateway.

**Fix.** `STRIPEWELL GATEWAY MARK` goes before each `WATCH` of such a client, and before its connection's first transaction. The mark is lost when the watch's link is reset, so every watch that ends in good order now ends with `UNWATCH` or `EXEC` on its link. A mark depends on the user and the slot, and not on an address, which a load balancer would change.

**What remains.** A gateway whose host dies resets no link. A transaction that reaches another gateway before the node has noticed finds its mark still open. To refuse it for an open mark would refuse, with no fault, any new connection's first transaction on a slot that somebody else watches.

**Tests.** `no_transaction_of_ioredis_runs_without_its_watch_after_a_restart_of_its_gateway` and `a_watch_that_ends_in_good_order_at_a_gateway_costs_no_later_transaction`.

**Cost.** As at a node, ioredis's `WATCH` is a write, and for 10 s after a lost watch another new connection's first transaction can get `UNCERTAIN`.
