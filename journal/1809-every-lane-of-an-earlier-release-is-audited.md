# 1809 Every lane of an earlier release is audited

Subject: formats. Kind: bug. State: current.

A damaged packed set escaped the check if 0.2.0 had renamed it while it was its lane's only key.

**Found by** the author of [1220](1220-a-suspect-lane-is-checked-before-use.md) (a model), by reading.

**Cause.** A rename removes the old key first. An empty lane's header begins anew, and so no longer shows that a large collection was made there. We also suspected reshapes, wrongly: those add members one by one, which drops repeats.

**Fix.** The rule was "trusted unless the header shows a risk". It is now "trusted only if this build has marked it". A new lane gets the mark with its first key, and an old one when its audit ends. Maintenance waits only where there have been large collections, since only their trees can mislead it. Otherwise every lane would stop expiring keys and reusing holes at the upgrade.

**Test.** `a_packed_set_loses_its_repeats_in_a_lane_that_shows_no_large_collection`. Its lane is from 0.2.0's program, and the test resets the header as that program does.

**Cost.** One pass over every lane at the upgrade, during which a request for a packed collection sorts its names.
