# 249 A full lane stopped expiring

Subject: memory. Kind: bug. State: current.

Maintenance never waits for room.

**How it showed.** A parity refused to let a lane grow, and some fields of a large hash in it expired. Nothing in the lane was reclaimed from then on, and writes got `OOM` for good.

**Cause.** Removing the fields merged two leaves, which asked for room. The step was rolled back to wait for the claim, and tried again at the next tick. That tick forgot the refusal, so the step claimed and waited again.

**Fix.** Maintenance never waits for room. What it wants room for can be skipped, so this costs nothing.

**Test.** `a_full_lane_goes_on_expiring_though_its_claims_for_room_are_never_settled`.
