# 582 A moved lane took no room

Subject: rebuilding. Kind: bug. State: current.

A lane counts before its takeover ends.

**How it showed.** With [580](580-two-stand-ins-in-one-room.md) fixed, 4 of 320 timings still left a node with more lanes than its memory. In each, a move to that node had ended just as two others died.

**Cause.** An owner has no length until its takeover ends, which the deaths held up. A lane that was moved has all its pages by then, and the map calls it whole.
So the node counted it as empty, reported it so, and its room went to heirs and stand-ins. A lane that has returned is in the same state during its takeover.

**Fix.** Until its takeover ends, a lane counts with the length of the copy or the pages that it was opened on.

**Test.** `a_moved_lane_takes_its_room_before_its_takeover_ends`.
