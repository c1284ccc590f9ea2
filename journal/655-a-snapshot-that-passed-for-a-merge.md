# 655 A snapshot that passed for a merge

Subject: failures. Kind: bug. State: current.

An owner aligns with a parity only if it knows of every saved write.

**How it showed.** At 4+2 an owner was cut off with a write that it had not sent. An heir saved another at that position, and the owner got its lane back and saved one more.
Then every other process was restarted, and the owner was set back to a snapshot from when it was cut off. **It served the write that was never saved**, in place of the heir's.

**Cause.** Since [644](644-an-owner-behind-a-lost-heir.md), an owner that is given its lane anew aligns with a parity that is ahead. That keeps its own deltas up to the parity's stable mark, which were not the saved ones.

**Fix.** It does so only if no parity knows of more saved writes than it does. The side that yields in a merge has saved none. Otherwise its pages are old, as before 644.

**What is left.** If the snapshot's unsent writes reach as far as the parities' tails, no position shows its age. With every other process restarted, that is the case which [220](220-a-node-that-went-back-to-a-snapshot.md) leaves. Old lane files pass in the same way if the counts of their commits are forged too.
By reading, so does a snapshot whose process is restarted in the middle of that takeover, since only its memory says that it was the owner.

**Test.** `an_owner_that_goes_back_to_before_its_heir_serves_no_old_value`.
