# 1942 A gateway cannot count keys while slots keep moving

Subject: clients. Kind: bug. State: open.

`DBSIZE` and `FLUSHDB` still fail at a gateway during a reshape, but `DBSIZE` now names the cause.

**Found** by a tester of clients and connectors (a model), as connectors-6. During `set code`, 13 of 16 flushes got `UNCERTAIN`, and 2 of 866 counts got `CLUSTERDOWN the gateway cannot reach the cluster`. Release 0.2.0 has it too.

**Cause.** A round of all masters counts only if no slot has moved during it, and is tried for 3 s.

**What was done.** The count now gets `TRYAGAIN`. Both errors are true. To answer in spite of moves, each node would have to say which slots its reply covers. That was not built.

**Test.** `known_bug_a_gateway_cannot_count_or_flush_keys_while_slots_keep_moving`.
