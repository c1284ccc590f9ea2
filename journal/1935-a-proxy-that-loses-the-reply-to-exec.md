# 1935 A proxy that loses the reply to EXEC

Subject: clients. Kind: bug. State: open.

No gateway can tell ioredis's repeat of a watched transaction from another client's, once a proxy has acknowledged the reply.

**Found** by a developer (a model), as what [1339](1339-a-gateways-link-outlasted-its-clients-watch.md) left.

**Why no exact fix exists.** Take two histories behind one proxy. In the first, a client runs `WATCH`, `MULTI`, `INCR` and `EXEC`, reads the reply and exits. Another connects, and sends the same transaction with no watch. In the second, the proxy loses the reply, and the first client's library connects and sends it again. The gateway gets the same packets at the same times. The transaction must run in the first, and must not in the second.

A gateway could refuse in both, as it does beside [a dead client's watch](1681-what-clears-a-transaction-of-a-left-watch.md). But there a client has failed, and here it would refuse healthy clients after a transaction that had ended in good order. That was not built. The same fault repeats any plain write of ioredis, and the guide's settings stop both.

**Test.** `known_bug_a_watched_transaction_runs_twice_if_a_proxy_loses_its_reply`.
