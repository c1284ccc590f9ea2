# 646 A commit hid an old log from the next start

Subject: files. Kind: bug. State: current.

A header that was found old keeps its old count.

**How it showed.** In a review of [645](645-a-delta-of-an-old-log.md), and then in a test of one parity. Its log was copied while it held a write that was later cut. Another write took the same position, and the same place in the file.
The copy was put back, the parity committed one more delta, and its process ended before the next tick. The next start accepted the lane, with the cut write in its tail where the pages had the other.
A tail is what an heir aligns the stripe with. No client has been seen to get a wrong answer from it.

**Cause.** The commit wrote the present count of commits over the old one. That the header had been old was then known only in the process's memory, like the deltas' hashes.
A record's own checksum covers its position, but not its author. Since 645 a node ends itself when it meets such a delta, so this took no kill.

**Fix.** Once a header has been found old, commits leave its count as it is. The directory's count goes on, so the next start refuses the lane as old.

A copy that leaves the header out, or falls between the two stores of a commit, leaves no old count. So each stream's slot also has 16 bits of the XOR of its deltas' hashes, and a start refuses a log whose records give another.

**Cost.** A few instructions in a commit, and 4 bytes for each unsaved delta. The files have format 3. The digest misses one changed record in 65,536. Two neighbours that are exchanged, or a repeated delta in the place of another, were missed once in 223, since their hashes can cancel.

**Tests.** `a_commit_does_not_hide_an_old_log_from_the_next_start` and `old_records_under_a_new_header_are_refused_at_the_next_start` each found the cut write before their fix.
