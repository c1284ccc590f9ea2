# 1309 A gateway popped a job for a half-closed client and threw it away

Subject: clients. Kind: bug. State: current.

A hangup is passed on to the node, which alone knows whether it has popped.

**Found** by a tester of leads (a model), as leads-2. All of 50 jobs were lost for a client that sent `BLPOP` and shut its sending side. The replies to earlier writes were dropped too.

**Cause.** The session dropped a blocking command's future at the hangup, though its pop had been sent, and then closed without writing.

**Fix.** The gateway shuts down the sending side of the client's own link, and passes on whatever the node answers. If the node closes, so does the gateway, after the earlier replies. A poll of several slots ends its first round, and begins no other. A stop of the gateway ends waits in the same way.

**Test.** `a_gateway_runs_and_answers_all_that_a_half_closed_client_has_sent`.
