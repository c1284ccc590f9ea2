# 643 A merge hid that a lane had left

Subject: map. Kind: bug. State: current.

A node looks for missed versions below its own too.

**How it showed.** An heir saved a write on one side of a fork, and the merge gave the lane back to its first owner. That ran a write from a connection older than the fork, which [it must refuse](202-a-late-write-undid-later-ones.md). That was at 2+3, but the rule is the same for any code.

**Cause.** A node looked for versions that it had missed only above its own. The other timeline's were all below.

**Fix.** It also looks for lower versions that its history lacked. After such a merge, every lane with a new holder counts as having left.

**Test.** `a_lane_that_a_merge_gives_back_has_left_though_the_other_timeline_is_older`.
