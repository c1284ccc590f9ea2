# 1335 A long pipeline got round a gateway's guards

Subject: clients. Kind: bug. State: current.

Once requests have waited for 50 ms, a gateway reads up to 64 MiB ahead.

**Found** by a tester of the mended gateway (a model), as mended-gateway-3. With 600 KB in a pipeline, redis-py pushed twice, and a timed-out write undid a later one.

**Cause.** The close lay behind the 256 KiB that were read ahead. When it was read at last, just behind the other bytes, it looked prompt.

**Fix.** The reading begins well before a request counts as held up, so that the hangup of a bulk load that has merely finished sending is found in time to count as prompt. To read that far ahead at all times would have every bulk load hold 64 MiB.

**Test.** `a_gateway_stops_held_writes_behind_a_balancer_a_long_pipeline_or_other_requests`.
