# 522 A forgotten move and a narrow code

**How it showed.** In seed 2104607 a 2+2 stripe gave stale reads. A parity's move ended just after a partition began, and only the owners and the copy learnt of it. The store was then set back.
The other side was a majority, cancelled the move, and replaced both owners from the two old parities.

**Cause.** Any k revocations confirmed the epoch of the switch. The owners and the copy were a quorum for a lease, and left k whole holders to the fork, since the holder that a lane leaves is alive.
A majority does not guard against this: a switch can be written before the controller notices that it has lost one.

**Fix.** The epoch after a switch is confirmed only once fewer than k of the last one's whole holders are unseen, the old holder included. With k at least m+2 that was always so.

**Cost.** With a narrower code the owners wait for m+1 of the other holders. If one fails at that very moment, the stripe may serve nothing until the map has replaced it.

**What is left.** Once another holder has been replaced, any k must do again, or m failures would stop the stripe. So [the promise](../docs/promises.md#2-each-key-is-linearizable) keeps its condition on the code.

**Test.** `a_move_that_the_store_forgets_gives_a_narrow_code_no_stale_read`.
