# 217 A limit on size left a script or a transaction half applied

Subject: clients. Kind: bug. State: current.

Every limit rolls the request back.

**How it showed.** A script took gold, and then appended beyond 1 MiB. It got an error that named the limit, and the gold was gone. A `MULTI` did the same.

**Cause.** Only the meter's limits rolled a request back. The others were ordinary errors, after which earlier writes stand.

**Fix.** The limits on keys, members, values, patterns, labels, a score's text, a script's text, `DUMP` and `RESTORE` all end the whole request.
The interpreter's limits on nesting, the stack, its patterns and the text of a number can still be caught, since scripts guard `cjson` with `pcall`. A script that meets one and then fails, or returns an error, is rolled back.
That includes the 8,000 results of `unpack` and its kin, and the depth of `cjson.decode`, where Redis keeps the writes. Those errors keep Redis's words.
A result that is nested over 100 deep is cut with an error inside it. Its script has run to the end, so its writes stand.

**Cost.** `redis.pcall` no longer catches the first kind, and `EXEC` gives one error in place of its list of replies.

**Tests.** `every_limit_rolls_back_the_whole_script_or_transaction`, `a_script_that_fails_on_a_limit_of_the_interpreter_is_rolled_back`,
`a_script_that_fails_on_a_limit_that_redis_has_too_is_rolled_back`, `a_script_that_catches_a_limit_and_returns_an_error_is_rolled_back`.
