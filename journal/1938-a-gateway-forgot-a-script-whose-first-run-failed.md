# 1938 A gateway forgot a script whose first run failed

Subject: clients. Kind: bug. State: current.

A gateway keeps each script of a transaction that has compiled, whatever it has returned.

**Found** by a tester of clients and connectors (a model), as connectors-3. Release 0.2.0 does not have it. ioredis sends a script's body once. That run returned an error, and 23 of the next 29 transactions got `NOSCRIPT` for the script while their other commands ran.

**Cause.** [1319](1319-a-short-pipeline-took-a-gateway-to-1-3-gib.md) keeps only accepted scripts. Inside a transaction, any error was taken for a refusal, though a refusal there discards the whole transaction.

**Fix.** Only an error of the compiler counts.

**Test.** `a_gateway_keeps_a_script_whose_first_run_fails_inside_a_transaction`.

**Cost.** None.

## What a tester found

The same tester showed it for a first run that got `UNCERTAIN` in a failover: 30 of 30 later transactions ran by half. The client's connection lasts, so its library never sends the body again. Such a body is now kept too, if it is within a node's limit of 64 KiB. The test is `a_gateway_keeps_a_script_whose_first_run_is_uncertain`.
