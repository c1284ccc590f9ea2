# 1306 A script's own error was taken for a refusal

Subject: clients. Kind: bug. State: current.

A node marks the errors of scripts for a gateway.

**Found** by a tester of the gateway (a model), as gateway-12. A script that wrote and returned `NOREPLICAS` ran about 140 times.

**Cause.** The gateway retried by an error's first word.

**Fix.** On a gateway's link, an error that a script has returned or raised begins with `SCRIPTERROR`, which the gateway takes off.

**Test.** `a_script_that_fails_in_a_node_s_words_runs_once`.
