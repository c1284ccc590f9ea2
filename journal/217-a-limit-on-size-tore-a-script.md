# 217 A limit on size left a script or a transaction half applied

**How it showed.** A script took gold, and then appended beyond 1 MiB. It got an error that named the limit, and the gold was gone. A `MULTI` did the same.

**Cause.** Only the meter's limits rolled a request back. The others were ordinary errors, after which earlier writes stand.

**Fix.** The limits on keys, members, values, patterns, labels, a script's text, `DUMP` and `RESTORE` all end the whole request.
The interpreter's limits on nesting, the stack, its patterns and the text of a number can still be caught, since scripts guard `cjson` with `pcall`. A script that meets one and then fails is rolled back.

**Cost.** `redis.pcall` no longer catches the first kind, and `EXEC` gives one error in place of its list of replies.

**Tests.** `every_limit_rolls_back_the_whole_script_or_transaction`, `a_script_that_fails_on_a_limit_of_the_interpreter_is_rolled_back`.
