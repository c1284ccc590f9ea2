# 1303 A gateway dropped a half-closed client's last writes

Subject: clients. Kind: bug. State: current.

A session looks for a hangup only when its input holds no request.

**Found** by a tester of the gateway (a model), as gateway-3. Of 200 clients that sent two `SET`s and shut their sending side, 170 to 181 lost the second.

**Cause.** The session chose its next step before a wave ran. The second request and the end of the stream arrived during the wave, and the end was looked at first.

**Fix.** A step now does one thing, a wave or a lone request, and the next is chosen from the input as it is then. A half-closed client follows redirections too. A reset from a client that wrote and closed at once no longer ends the session either: its replies are dropped, and its requests run.

**Test.** `a_gateway_runs_and_answers_all_that_a_half_closed_client_has_sent`.
