# 1931 A malformed EXEC left a gateway in its transaction

Subject: clients. Kind: bug. State: current.

A gateway now ends a transaction at any `EXEC`, and spoils one for a `WATCH` that a node would refuse.

**Found** by a tester (a model). After `EXEC x`, the client's next writes were queued and never ran.

**Cause.** A gateway only marked its queue dirty for a request that named no valid command.

**The whole kind.** A script sent 220 sequences of malformed and forbidden verbs to Valkey 9, a node and a gateway.

|difference|verdict|
|---|---|
|A malformed `EXEC` kept the queue and the watches.|Fixed.|
|A `WATCH` inside `MULTI` that is forbidden, or crosses slots, let the transaction run.|Fixed.|
|A forbidden `MULTI` or queued command is refused only at `EXEC`.|Kept. Nothing runs.|
|`DISCARD` and `UNWATCH` need no right.|Kept. They touch no key, their answers are true, and users of 0.2.0's gateway may lack those rights.|
|A further `WATCH` in another slot, or a new login, breaks the watch. `AUTH` and `SUBSCRIBE` are refused inside `MULTI`.|Kept. Nothing runs.|
|Valkey 9 discards a transaction for a nested `MULTI` or `WATCH`.|Kept. Nodes and gateways go on, as Redis 7 does.|

**Tests.** `a_gateway_takes_malformed_verbs_of_transactions_as_redis_and_a_node_do` and `a_forbidden_watch_inside_a_transaction_discards_it_at_a_gateway_too`.

**Cost.** A round trip for a `WATCH` inside `MULTI`.
