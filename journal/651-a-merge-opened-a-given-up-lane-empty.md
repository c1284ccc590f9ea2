# 651 A merge opened a given-up lane empty

Subject: backups. Kind: bug. State: current.

To give it up asks for it anew.

**How it showed.** In a review of [635](635-one-rule-for-merging-restores.md), whose model has no `accept-loss`. One side of a fork had restored and opened a lane. The other gave the lane up while it was still to be loaded.
The merge kept the empty lane and did not load it, and the restore succeeded.

**Cause.** The first side had withdrawn the only request for the lane, though the pages that it had loaded were gone.

**Fix.** To give up a lane that is yet to be loaded makes a new request for it, as `restore --lost` does.

**Test.** `a_lane_that_is_given_up_during_a_restore_is_loaded_though_the_other_side_has_opened_it`.
