# 1310 A gateway answered QUEUED outside a transaction

Subject: clients. Kind: bug. State: current.

A link that may be inside a transaction is given up, and its writes are uncertain.

**Found** by a tester of sliced commands (a model), as slices-1. In a planned restart, 89 to 145 `SET`s of other clients got `QUEUED`, and were lost.

**Cause.** A node could refuse an `EXEC` and stay in its transaction. The gateway went on sharing that link, and passed on whatever came.

**Fix.** Nodes now end the transaction. The gateway no longer counts on that: `QUEUED` for a lone command, or an error for its `MULTI`, retires the link. A write then gets `UNCERTAIN`, since a later `EXEC` may have run it, and a read is sent again. A link to a node of 0.2.0 is retired after any refused `EXEC`.

A script may return `QUEUED` as its own status, so that is passed on.

**Test.** `a_gateway_never_answers_queued_outside_a_transaction`, and `a_link_that_may_be_inside_a_transaction_is_given_up_and_its_writes_are_uncertain`.
