# 669 A witness of the side that yielded

Subject: map. Kind: bug. State: current.

No cut is chosen while a fork may run.

**How it showed.** At 2+2 the store was set back twice in a partition. An owner on the side that had won saved a write, and died at once. The merge took that side, rightly, but **the write was lost**.
Of 1,200 random forks that were aimed at this moment, three lost a write.

**Cause.** The write was still above the parities' stable mark. The side that yielded had given the lane an heir, which chose a cut and told a witness of it, though it never ran.
After the merge, the next owner takes the tail of the latest author. That is the witness's, which lacks the write. Such a tail is passed over only if it ends below some stable mark.

**Fix.** [A side that never ran changes nothing that cannot be undone](207-a-fork-cost-places.md), and a cut cannot be. So if a stripe has an unsettled place when an epoch begins, a takeover does not end its fencing until that epoch is confirmed.
It has then told no witness and aligned no parity. To the other holders that is as if the last reply to the fence were slow. A halted stripe's epoch is confirmed like any other, so its stand-ins still take over.
Only a narrow code has unsettled places. None of the same 1,200 forks now loses a write. This also ends what was left of [644](644-an-owner-behind-a-lost-heir.md).

**Cost.** Under a narrow code, a takeover that needs a vote aligns its followers after the vote and not during it, which adds a round trip or two.
An heir had no lease until then anyway. The new owner of a lane that has just moved could have one, and its reads now wait for the vote as its writes did.

**Test.** `the_last_write_of_an_owner_that_dies_in_a_narrow_fork_is_kept`.
