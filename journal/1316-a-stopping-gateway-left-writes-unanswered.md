# 1316 A stopping gateway left writes unanswered

Subject: clients. Kind: bug. State: current.

A session looks at the stop before each wave, and closes without a reset.

**Found** by a tester of the gateway (a model), as gateway-10. Each streaming client had 1,024 applied increments with no reply.

**Cause.** A session that never had to wait never looked at the stop, and the process ended after 4 s in the middle of a wave.

**Fix.** An open pipeline or transaction gets one second, since a library would send a cut one again. No wave starts after that. The session writes its replies, shuts down its sending side, and reads on for up to 2 s, since a close on unread input resets the connection. The process waits up to 12 s, which covers a wave's retries.

**Test.** `a_gateway_that_stops_answers_all_that_it_has_forwarded`.
