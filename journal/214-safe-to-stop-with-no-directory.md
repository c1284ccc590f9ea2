# 214 `safe-to-stop` said yes with no state directory

Subject: operating. Kind: bug. State: current.

A node looks for its files as a start would.

**How it showed.** A node's directory, or one of its files, was removed. `safe-to-stop` still said yes, and the restart was a failure.

**Cause.** A lane counted as kept if it had not spilled. Heirs and dormant layers were not counted at all.

**Fix.** Once a second the node lists its directory, and asks of every lane what a start would: whether the identity, the clock, the undo file and the lane's three files are there, under their own inodes.
A `map` or `tenancy` that has been removed is written again.

**Cost.** A few system calls a second.

**Tests.** `a_lane_is_not_called_kept_once_a_file_that_it_needs_is_removed_or_replaced`, `it_is_not_safe_to_stop_a_node_once_one_of_its_files_has_been_removed`.
