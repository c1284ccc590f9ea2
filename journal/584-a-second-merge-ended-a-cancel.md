# 584 A second merge ended a cancel

Subject: backups. Kind: bug. State: current.

The cancelling job begins at the merge.

**How it showed.** In a review of [566](566-a-restore-waits-for-a-lost-stripe.md), and then in a script. One side of a fork had refused a restore, the other was loading it, and the merge cancelled it.
A node then showed a later map of the loading side. The second merge left no job at all, which would open half-written lanes.

**Cause.** The cancelling job was dated at the version that had passed the check. Every later map of that side includes it, and a side that has seen a job begin and lacks it is taken to have ended it.

**Fix.** The job begins at the version of the merge.

**Test.** `a_later_map_of_the_loading_side_does_not_end_the_cancelling_of_a_refused_restore`.
