# 1358 The first reply of a pipeline of go-redis

Subject: clients. Kind: bug. State: current.

A refusal gets its colon until some request of the pipeline has been served, since go-redis may put requests of its own first.

**Found** by a tester of leads (a model), as leads-12.

**How it showed.** With its opt-out cache, go-redis counted keys up to four times during a restore.

**The cause.** go-redis sends a whole pipeline again if the program's first command gets one of four errors, which a colon after the code prevents. The node gave the colon only to the first request of its input. That was the library's own `CLIENT CACHING NO`.

**The fix.** Every refusal with further input behind it gets the colon, until a request has used a key. After that the program's first command has been answered, and the plain code does no harm. A queued command keeps the plain code, since a transaction may safely be sent again whole.

**Cost.** None that was seen.

**Test.** `go_redis_finds_no_error_to_retry_behind_requests_of_its_own`.
