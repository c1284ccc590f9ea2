# 4309 A slow host's room serves repairs

Subject: rebuilding. Kind: bug. State: current.

Lanes may be moved onto a slow or draining host to make room for an heir, and no lane leaves a slow host while an heir lacks room.

**Found by** core8-3. A slow host of a full cluster had been partly emptied. After two deaths, some stripes refused writes for as long as it was slow.

**Cause.** Its lanes had gone into the room that is kept for rebuilds. The only free room was then its own, and `RoomForHeirs` used only willing nodes.

**Fix.** It now uses `Placement::search`, as heirs and recorders do ([4304](4304-a-slow-recorder-is-better-than-none.md)). Three rules that empty a slow host yield meanwhile: its moves, the heirs of its parities, and the cancelling of a move to it.

At first those yielded only while no node had room for the lost lane. So as soon as the room was free, a slow parity of an earlier stripe took it in the same plan, and two lanes went to and fro for good. They now yield until the lost lane has its heir.

**Cost.** A pod that has no room for a repair keeps its slow host's parities where they are.

**Test.** `a_slow_host_that_is_partly_emptied_lends_its_room_to_the_repair_of_two_deaths`.
