# 5113 A repeated pop passed the write that it awaited

Subject: clients. Kind: bug. State: current.

The rule that a pop or a script passes no earlier call now holds for repeats too.

**Found by** packages10-3, in redis-py and ioredis. Its scene failed in valkey-go, Jedis and Lettuce too.

**How it showed.** In `BLPOP jobs 0`, `RPUSH questions`, `BLPOP answers 5`, the second pop gave null.

**Cause.** [That rule](4436-a-pop-passed-the-write-that-it-awaited.md) looked only at first tries. A stand-in held back only its own tag, and each tag had its own pause.

**Fix.** A call counts as unsent again from its failure until its next real try. At a gateway, Lettuce checks that as it writes too. It had a race there: a first try that was buffered during a break could be written before the pop's repeat.

**Cost.** A pop waits while an earlier write of its pipeline is being settled, even at another node.

**Test.** `a_pop_that_is_sent_again_stays_behind_the_write_that_it_awaits`, in `clients/packages/tests/scenes.py`.
