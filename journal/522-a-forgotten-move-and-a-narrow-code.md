# 522 A forgotten move and a narrow code

**How it showed.** In seed 2104607 a 2+2 stripe gave stale reads. A parity's move ended just after a partition began, and only the owners and the copy learnt of it. The store was then set back.
The other side was a majority, cancelled the move, and replaced both owners from the two old parities.

**Cause.** Any k revocations confirmed the epoch of the switch. The owners and the copy were a quorum for a lease, and left k whole holders to the fork, since the holder that a lane leaves is alive.
A majority does not guard against this: a switch can be written before the controller notices that it has lost one.

**Fix.** The epoch after a switch is confirmed only once fewer than k of the last one's whole holders are unseen, the old holder included. With k at least m+2 that was always so.

**Cost.** With a narrower code the owners wait for m+1 of the other holders. If one fails at that very moment, the stripe may serve nothing until the map has replaced it.
That takes k-1 failures, and breaks [a promise](../docs/promises.md#3-the-keys-of-a-failed-node-stay-readable) for as long as no controller can act: the owner reaches m other holders, and still answers no read.
It cannot tell those failures from the partition above, and a stale read is worse. The word of the old holder would do in place of another's, but the protocol has no message for that, and it would not help once that node has gone.

**What is left.** Once another holder has been replaced, any k must do again, or m failures would stop the stripe. So [the promise](../docs/promises.md#2-each-key-is-linearizable) keeps its condition on the code.
A script shows the stale read at 2+2: the controller replaces the second parity just after the move, neither old parity hears of either change, and the store then forgets both.

To keep waiting for the replaced holder was tried. It ends that stale read, but one death at the end of a move then leaves the stripe unrepaired for good.
No rule among a stripe's holders can do better. The owners cannot tell the partition from the deaths of both old parities, which they must outlive, and those parities cannot tell it from the deaths of both owners.
What might work is to confirm an epoch only once a majority of all members has its map, so that any later majority knows of it. That needs new messages and a rule for changes of membership, and would make every failover of a narrow code wait for that majority. It has not been tried.

**Tests.** `a_move_that_the_store_forgets_gives_a_narrow_code_no_stale_read`. Of the cost: `known_bug_a_narrow_code_needs_a_controller_after_a_death_at_the_end_of_a_move`, `a_wide_code_is_read_with_no_controller_after_m_deaths_at_the_end_of_a_move`.
Of what is left: `known_bug_a_narrow_code_gives_a_stale_read_if_the_store_forgets_a_move_and_a_replacement`.
