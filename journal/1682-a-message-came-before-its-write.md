# 1682 A message came before its write

Subject: clients. Kind: bug. State: current.

Through a gateway, a message now waits for the earlier writes of its pipeline or transaction in every slot.

**Found** by a tester of gateways and clients (a model), as doors-2. With `--divide transactions`, a subscriber missed the write of `b` in `SET a; HSET b; EXPIRE a; PUBLISH` in 94 of 100 reads. In a plain pipeline, a script's message overtook a write in 6 of 100.

**Cause.** [1344](1344-a-clients-messages-came-from-several-nodes.md) and [1506](1506-a-divided-transaction-sorted-its-messages-by-slot.md) ordered messages only against each other.

**Fix.** Both rules now count writes too. The shares of a transaction that publish run last. Without that sorting, the stricter rule would have given `CROSSSLOT` to a script in the place of that `PUBLISH`.

**Tests.** `a_divided_transaction_publishes_nothing_of_a_write_that_is_forbidden` and `a_script_s_message_waits_for_its_pipeline_s_writes_in_other_slots`.

**Cost.** Such a script takes one more round trip in a pipeline. A transaction with publishing scripts in two slots, each behind a write of the other, now gets `CROSSSLOT` (a tester, a model, as third-gateway-4). To cut a slot's share in two would break its atomicity. A script that spells `PUBLISH` from pieces is still not known to publish.
