# 1332 A waiter's hangup hid behind its pipeline at a gateway

Subject: clients. Kind: bug. State: current.

A gateway reads a blocked client's input to its end.

**Found** by a developer (a model), who looked in the gateway for a bug that a tester of the record (a model) had found at nodes, as record-2.

**Cause.** The gateway read at most 256 KiB ahead of a running request. A close behind more than that stayed unseen, and the next element was popped for nobody.

**Fix.** Behind a blocking command, only the client's share of `--buffers` bounds the reading. A client that passes it is closed, which ends its wait too.

**Test.** `a_gateway_sees_a_waiter_s_hangup_behind_a_long_pipeline`.
