# 5063 A left flush outlived its claims

Subject: clients. Kind: bug. State: current.

A gateway stops a left flush or script with no key once any slot has moved, or any of its claims has ended.

**Found by** hangups10-4. Release 0.4.0 has it too.

**How it showed.** A write passed [a claim that had given way](5053-a-claim-on-all-keys-gives-way.md), and its node was then drained or killed. The left flush deleted that key 4 s later.

**Cause.** Only that node knew of the write. A gateway checked the claims of a write by its slot, and a flush has none.

**Fix.** A write with no slot needs all its client's agents, and the map that they were made by. **Cost.** A move of any slot stops it, and the writes behind it.

**Test.** `a_left_flush_is_stopped_once_a_node_that_it_has_claimed_has_failed`.
