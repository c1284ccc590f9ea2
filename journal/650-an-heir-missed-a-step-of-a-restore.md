# 650 An heir missed a step of a restore

Subject: backups. Kind: bug. State: current.

To close or open a lane begins a new epoch.

**How it showed.** Simulated nodes were put through a restore, with clients writing to each lane as it opened, while the store was set back and up to two nodes died. In 28 of 2,500 runs, saved writes were lost.
The least that it takes is this. Only a lane's owner hears that the lane is open, and saves writes. It dies, and the store forgets that version. Its heir loads the lane again.
Likewise, if only the owner had heard of the restore, its heir opened a half-written lane.

**Cause.** To close or open a lane changed only the map's settings. So the owner could act on a version that no other holder had, and no [merge](635-one-rule-for-merging-restores.md) could bring that back in time.

**Fix.** A version in which a lane is closed, begins to load or is opened moves its stripe to a new epoch. The owner saves nothing until the other holders have that version, and they follow no map that lacks it.
None of the 2,500 runs then lost a write.

**Cost.** Each such step makes the stripe's open lanes wait for a new epoch, as a move does. Two sides of a fork that both go on with a restore have now both changed the stripe, so their merge may have to [wait for absent holders](207-a-fork-cost-places.md).

**Tests.** `a_lane_is_not_restored_again_if_its_owner_dies_and_the_store_forgets_that_it_was_opened`, `a_half_written_lane_is_not_served_if_its_owner_dies_and_the_store_forgets_the_restore`.
