# 1204 A request that has begun is resumed

Subject: clients. State: current.

A sliced request goes on from its saved place whatever its command's flags.

**Who found it.** A tester of the types (a model), as types-3.

**How it showed.** `SETBIT k 40000000 1` was never answered, and its node spun on one core.

**Cause.** `SETBIT` is flagged fast, and a short request of a fast command was not looked for among the sliced ones. It ran again from the start, met its own lock, and was resumed from there. By then its trial of 500 µs had begun, and a step that took longer yielded without being deferred, for ever.

## The fix

The dispatcher already reads whether the session has saved progress. It now resumes on that alone, before any trial. The second way to resume, by meeting one's own lock, is deleted. Taking the flag off `SETBIT` would have left `APPEND` and any later command of the kind.

**Tests.** `a_fast_command_that_makes_a_long_string_is_answered_on_a_busy_node`.

**Cost.** One more test of a flag for each request.
