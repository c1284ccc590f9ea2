# 248 A `SIGBUS` after a log had spilled

Subject: files. Kind: bug. State: current.

Pages of zeros are allocated whether or not the lane is kept.

**How it showed.** An owner whose log had spilled took its lane back with a new value of zeros in it. To read that value killed the node.

**Cause.** A commit gave up on a spilled lane before it had allocated the pages that stayed zero.

**Fix.** It allocates them in any case. A lack of room no longer makes a log spill ([204](204-a-full-tmpfs-cost-lanes.md)). It costs nothing.

**Test.** `a_lane_whose_log_has_spilled_still_allocates_the_pages_that_stayed_zero`.
