# 1155 Lost lanes were given up for a restore that could not finish

Subject: backups. Kind: bug. State: current.

`restore --lost` now checks, in the map that it is about to propose, that every emptied lane can be written, and its dry run asks the same.

**Found by.** A tester of the operator's tools (a model), as operator-4.

**How it showed.** Three of ten hosts stopped at 6+2. The dry run exited with 0. The real run gave the lanes up for good, and failed with "no progress". When the hosts came back with their directories, their newer writes were no longer wanted.

**Cause.** Every other restore passed `check_restore`. The restore of lost lanes could not, since its lanes are unwritable by definition until the loss is accepted, so it had no check.

**Fix.** `check_writable` is now apart from the other checks, and runs after the loss is accepted in the trial map. An objection discards that map. For the dry run, the controller plays the same steps on a copy, and returns the objection with the list.

**Test.** `lost_lanes_are_not_given_up_for_a_restore_until_there_are_hosts_to_write_them`.
