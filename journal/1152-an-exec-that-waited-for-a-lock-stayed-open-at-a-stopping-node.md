# 1152 An EXEC that waited for a lock stayed open at a stopping node

Subject: clients. Kind: bug. State: current.

A stopping node refused a waiting `EXEC` and kept its queue, and a gateway then queued other clients' writes behind it and lost them.

**Found by.** A tester of sliced commands (a model), as slices-1.

**How it showed.** A node got `SIGTERM` while a transaction waited for a key that a sliced command had locked. Through a gateway, 89 to 145 `SET`s of other clients got `QUEUED` in four restarts, and were missing.
With no gateway, the client sent its transaction again after `TRYAGAIN`, and the second `EXEC` ran both copies.

**Cause.** `await_lock` fails at a stopping node, outside `exec`. That is a second way to [the same mistake](1151-a-refused-exec-stayed-open.md). A gateway shares one connection among its clients, and passed on whatever came.

**Fix.** The one exit of requests ends the transaction. A gateway also defends itself, since it may meet nodes of 0.2.0 during an upgrade.

**Test.** `an_exec_that_waits_for_a_lock_at_a_stopping_node_ends_its_transaction`.
