# 1301 A refused MULTI let its commands run

Subject: clients. Kind: bug. State: current.

On a gateway's link a refused `MULTI` still queues, and a polled pop needs no `MULTI`.

**Found** by a tester of the gateway (a model), as gateway-1. For a user without `+multi`, `BLPOP` on two slots destroyed all of 20 jobs, and a transaction that got `EXECABORT` was applied.

**Cause.** The gateway pipelined `MULTI`, the commands and `EXEC`, and passed on only the last reply. The node refused `MULTI`, and ran each command alone. A poll was wrapped in the same way, to keep it from blocking.

**Fix.** On such a link, a refused `MULTI` opens a transaction that is already discarded. The client gets `EXECABORT` with the reason. A poll is a batch of one, and nothing in a batch waits.

To let every user send `MULTI` on such a link was simpler, but anybody can declare one. To refuse the client's own `MULTI` would be like Redis, where the commands behind it then run one by one. That is the worse outcome.

**Test.** `a_user_needs_no_right_to_the_commands_that_a_gateway_adds`.
