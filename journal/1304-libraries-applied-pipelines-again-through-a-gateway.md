# 1304 Libraries applied pipelines again through a gateway

Subject: clients. Kind: bug. State: current.

A gateway words its refusals as a node does, and refuses the repeats of abandoned writes.

**Found** by a tester of leads (a model), as leads-1. go-redis applied a pipeline up to four times when its first reply was a refusal. redis-py counted twice at a slow node.

**Cause.** The gateway dropped the name from `CLIENT SETINFO`, and had neither of a node's two guards.

**Fix.** For go-redis, a refusal in a pipeline gets a colon after its code, and for redis-py `LOADING` does. When such a client or Jedis hangs up late, the writes that its pipeline has forwarded are remembered for some seconds. The same bytes from the same host and login then get `UNCERTAIN`, once each. That covers every write up to the last that does harm twice, so `DEL` and `RPUSH` are refused together. A plain `SET` may come again.

No gateway can stop a repeat that goes to another gateway, or that follows its own death: it keeps no state, and a repeat has the same bytes as a new request. Only a library with its retries off is safe there.

**Test.** `a_gateway_keeps_a_library_from_applying_a_pipeline_again`.
