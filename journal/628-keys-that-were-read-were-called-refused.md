# 628 Keys that were read were called refused

Subject: operating. Kind: bug. State: current.

An owner says whether it has a lease while a vote is awaited.

**How it showed.** In seed 10931316 a 2+2 stripe waited for [a vote](522-a-forgotten-move-and-a-narrow-code.md). `status` called all its keys refused, while one owner answered reads.

**Cause.** It took an unconfirmed epoch for no lease. But an owner keeps its lease while it has a quorum of the last epoch that it confirmed, which only the owner knows.

**Fix.** A node reports which lanes of unsettled stripes it can read. `status` says of those that writes are refused, and leaves them out of `stranded_slots`.

**Cost.** One more field in a node's statistics.

**Test.** `status_calls_no_keys_refused_that_are_read_while_a_vote_is_awaited` runs the seed, and judges only `status`. The stripe then goes on waiting, which is a cost of [594](594-a-node-that-voted-twice.md).
