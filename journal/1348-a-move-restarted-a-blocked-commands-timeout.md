# 1348 A move restarted a blocked command's timeout

Subject: clients. Kind: bug. State: current.

A gateway sends a blocking command again with the time that is left.

**Found** by a tester of recorded histories (a model), as ledger-6. redis-py waited in `BLMOVE` for 4 s, with a socket timeout of 5 s. A drain after 2 s made it time out.

**Cause.** The gateway followed the lane with the same bytes. A cluster client does so too, but then starts its own timer again.

**Fix.** `wait_limit.rs` fixes the deadline when the command arrives, and rewrites the timeout for each later try. The first try is sent as it came, so a node still judges a malformed timeout.

**Test.** `a_blocked_command_keeps_its_timeout_when_its_lane_moves`.
