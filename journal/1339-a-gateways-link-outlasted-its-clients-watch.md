# 1339 A gateway's link outlasted its client's watch

Subject: clients. Kind: bug. State: current.

A broken watch on a gateway's link stops the first transaction of any newer connection, until the gateway shows that its own client is still there.

**Found** by a developer (a model), as what [1331](1331-a-transaction-ran-without-its-watch-after-a-gateway-restarted.md) left of apps-2. ioredis sent `WATCH` to a gateway that then hung, and its transaction to another. It overwrote a confirmed write.

**Cause.** A mark counted as lost only once its link was reset, and so bad news had to arrive. There were four ways in which none did, and only the first two were known:

1. The gateway hangs, or its host dies.
2. A load balancer closes the connection in good order, which the gateway took for a program that gives its watch up.
3. The client is cut off from a gateway that still reaches the nodes.
4. The reply to an `EXEC` that has rightly failed reaches the gateway's kernel, but not the client. That is [1352](1352-a-mark-lasts-until-its-reply-arrives.md) again, one hop further out.

**Options.**

|option|verdict, by reasoning|
|---|---|
|Refuse a first transaction while any mark of its user and slot is open.|1331 rejected this, since it refuses with no fault, and stopped there.|
|Give the watch a lease that the gateway renews.|A balancer can switch sooner than any lease runs out.|
|Have the node assume the worst, and the gateway send only good news.|Chosen. Silence then refuses, however it comes about.|

**Fix.** A connection's first transaction is in doubt if another link has a marked watch of the same user and slot, of which all this holds:

- It is broken, or its `EXEC` has run and the gateway has sent no `RECEIPT`. While a watch is intact, its transaction may run anywhere.
- It is older than the transaction's connection, whose age `MARK` gives.
- Its client has not been `HEARD` since that connection was made.

The gateway tries such a transaction again for 3 s, and then answers `UNCERTAIN`, or null if the connection has a watch of its own. `HEARD` follows each keepalive that the client's kernel answers. The node dates it by the report before it, so a report that a pause has delayed proves nothing false.
The watch of a client that closes in good order stays at its node for 10 s.

A first design answered null at once if the new connection had its own watch. But a receipt takes up to 50 ms, so two short connections in a row would have failed with no fault. The node now keeps that watch while the gateway tries again.

**Tests.** `no_transaction_runs_without_its_watch_if_its_gateway_falls_silent`, `…_if_a_balancer_closes_in_good_order`, `…_if_its_client_is_cut_off_from_its_gateway`, and `the_watches_of_connected_clients_cost_no_new_connection_its_transaction`.

**Cost.** One more request for each watched transaction of ioredis. A new connection's first transaction waits up to about 2 s beside an idle, broken watch. If a program exits with a watch open, and the key is then written, such a transaction in that slot gets `UNCERTAIN` for 10 s: nothing tells it from the second way above.

**What remains.** A proxy's kernel answers for its client. If it takes the reply to `EXEC` and fails to pass it on, no server can know.
