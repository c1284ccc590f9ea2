# 5157 A crowd of `CLIENT LIST`s bloated a gateway

Subject: memory. Kind: bug. State: current.

**Found by** rights8-7. With 1,000 of them at once among 5,000 clients, a gateway with `--buffers 64MiB` grew by 330 MiB.

**Cause.** Each survey holds a line for every client until all threads have answered, and no account is charged for that.

**Fix.** A thread posts two surveys at a time, and the others wait. It answers other threads' surveys while it waits for its own.

That made a `CLIENT KILL` wait 10 s behind 200 lists (bounds10-6). A kill now needs no place, and a thread that has just answered a survey looks for the next every 10 ms.

**Test.** `a_crowd_that_lists_the_clients_keeps_a_gateway_within_its_bound`.
