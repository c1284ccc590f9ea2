# 211 A flip in a log's header was never found

Subject: files. Kind: bug. State: current.

Each tick checks the header, and mends it.

**How it showed.** A bit flipped in the label of three running lanes, with a clean scrub after each. A restart lost the stripe.

**Cause.** Only a start read the header, and few commits write all of it.

**Fix.** At each tick every lane, dormant or not, compares its header with what it has committed, and commits it again if they differ.

**Cost.** A few hashes of 32 bytes for each lane and tick. The record of an unsaved delta has no second copy, so a flip there still costs the lane if the process ends before the delta is saved.

**Test.** `a_flip_in_the_header_of_a_log_is_mended_at_the_next_tick`.
