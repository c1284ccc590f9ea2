# 1506 A divided transaction sorted its messages by slot

Subject: clients. Kind: bug. State: current.

If dividing a transaction would reorder its messages, they follow all its writes.

**Found** by a tester of the mended gateway (a model), as second-gateway-4. With `--divide transactions`, messages behind writes of `a`, `b`, `a` and `b` arrived as 0, 2, 1, 3.

**Cause.** Each message went with the write before it, and [1344](1344-a-clients-messages-came-from-several-nodes.md) ordered only the slots' shares.

**Fix.** In that case the plain messages become a last share of their own. Scripts that would still publish out of order get `CROSSSLOT`. The shares of a transaction that publishes run in turn, and stop at the first error, so no message tells of a write that has failed. To begin a second share for a slot would have broken that slot's atomicity.

**Test.** `the_messages_of_scripts_and_transactions_in_many_slots_keep_their_pipeline_s_order`.
