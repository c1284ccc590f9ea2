# 1684 A transaction needed the right to EVAL

Subject: security. Kind: bug. State: current.

A gateway turns a queued `EVALSHA` into `EVAL` only for a user who may send that.

**Found** by a tester of gateways and clients (a model), as doors-4. For a user with `-eval`, every transaction with a loaded script got `EXECABORT`.

**Cause.** The gateway sends the body, since a missing script would fail after the commands before it had run.

**Fix.** It asks the script's node for the right, once for each login and again after a failed transaction. At first it asked any node, and so waited for a frozen one (a tester, a model, as third-gateway-4). The tester suggested sending a discarded transaction again as it came, but that has lost its watch by then.

**Test.** `a_user_with_no_right_to_eval_runs_loaded_scripts_in_transactions`.

**Cost.** One round trip for each such connection. That user gets `NOSCRIPT` inside the transaction if the node lacks the script, as it would at the node.
