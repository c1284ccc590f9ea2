# 232 A cancelled restore erased keys that it had not touched

Subject: backups. Kind: bug. State: current.

A half-written lane says so in its first bytes, and only such a lane is emptied.

**How it showed.** `restore --replace` named a directory that the nodes did not have. Every slot closed with its keys intact, and `--cancel`, the only way out, erased them all.

**Cause.** Nobody knew whether a closed lane had been written to, least of all the heir of its owner, so each was taken to be half written.

**Fix.** A restore's first step erases the magic number of the lane's superblock, and its last writes it. Both are ordinary deltas, so the mark is as durable as the writes that it stands for. On `--cancel` each owner reads it,
and empties only a lane that has it. A set of begun lanes in the map would have cost a change of the map before each lane, and could be lost in a fork.

**Cost.** None.

**Tests.** `a_cancelled_restore_keeps_the_keys_of_the_lanes_that_it_has_not_begun_to_write`, `a_cancelled_restore_empties_a_half_written_lane_and_names_it`.
