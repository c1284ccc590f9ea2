# 1687 A queued UNWATCH discarded its transaction

Subject: clients. Kind: bug. State: current.

A gateway now queues `UNWATCH` after `MULTI`, as Redis does.

**Found** by a tester of gateways and clients (a model), as doors-10.

**Cause.** It was among the commands that change their connection, and so may reach no shared link. Inside a transaction it changes nothing.

**Test.** `a_gateway_answers_as_a_single_redis_does`.

**Cost.** None.
