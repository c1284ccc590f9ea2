# 670 A move that only the lesser side ended

Subject: map. Kind: bug. State: open.

Open: a narrow fork is then never merged.

**How it showed.** In the recorded check, `uneven-drop` 2100005 at 2+2 on seven hosts. No machine was destroyed, but 676 of 22,152 keys stayed refused after the partition had healed. A script shows the same at 6baf8e0e.

**Cause.** A parity's move ends just as the partition begins, only the lesser side learns of it, and the store is set back. The merge does not count that place against the lesser side, since the move's target is there.
So both sides seem to have saved writes. They agree on fewer than k places of the stripe, which keeps the whole map from being merged.

**Open,** and no fix was tried. `status` says to restart the lesser side's nodes on their state directories, which does not help in the simulator.

**Test.** `known_bug_a_narrow_fork_is_not_merged_if_only_the_lesser_side_has_ended_a_move`.
