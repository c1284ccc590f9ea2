# 669 A witness of the side that yielded

**How it showed.** At 2+2 the store was set back twice in a partition. An owner on the side that had won saved a write, and died at once. The merge took that side, rightly, but **the write was lost**.
Of 1,200 random forks that were aimed at this moment, three lost a write.

**Cause.** The write was still above the parities' stable mark. The side that yielded had given the lane an heir, which chose a cut and told a witness of it, though it never ran.
After the merge, the next owner takes the tail of the latest author. That is the witness's, which lacks the write. Such a tail is passed over only if it ends below some stable mark.

**Why it is open.** The new owner cannot tell that author from one whose cut was shown to readers, and must then be kept. It would have to learn which incarnations a merge has made void. No fix has been tried.

**Test.** `known_bug_the_last_write_of_an_owner_that_dies_in_a_narrow_fork_can_be_lost`.
