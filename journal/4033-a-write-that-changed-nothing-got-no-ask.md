# 4033 A write that changed nothing got no `ASK`

Subject: clients. Kind: bug. State: current.

A command that may write is refused on a connection that is older than its lane's return, whatever it would change.

**Found by** plain8-5.

**How it showed.** After two drains, ioredis 5 gave its program `ASK` for pipelines of `DEL`, `HSET` and `EXPIRE`, again and again.

**Cause.** The `DEL` of an absent key ran, and the rest got `ASK`. ioredis follows a pipeline's redirection only if no write in it has succeeded.

**Fix.** The command's flag decides. A script is still judged by what it does. **Cost.** One more `ASK` for a connection whose first write after a return changes nothing.

**Test.** `a_write_that_may_be_late_is_refused_even_if_it_would_change_nothing`.
