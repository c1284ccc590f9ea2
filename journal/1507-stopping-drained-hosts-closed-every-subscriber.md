# 1507 Stopping drained hosts closed every subscriber

Subject: clients. Kind: bug. State: current.

Drained nodes are no witnesses, and so count as one host between them.

**Found** by a tester of the mended gateway (a model), as second-gateway-5. Three hosts were drained and then stopped together, and all other nodes closed their subscribers.

**Cause.** By [1341](1341-a-sender-ended-with-all-its-witnesses.md), any three hosts could have been a sender and its witnesses.

**Fix.** A sender takes no drained node as a witness, and finds another when one is drained. A word from each stopping node would also spare a rack's planned restart, but a node takes messages up to its last moment as a member.

**Test.** `drained_hosts_that_stop_together_close_no_subscriber`.
