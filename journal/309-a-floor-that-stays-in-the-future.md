# 309 A floor that stays in the future

**Open.**

**How it showed.** In the recorded check's episode `clocks`, on `6+2/8x2` with seed 830012, every host's clock was 60 s fast for 3 s, while one host was paused and none was spare.
The clocks were then put right. Yet for the remaining 20 s, some lanes acknowledged writes that had an absolute expiry, and at once said "not found". Some fields of a large hash also outlived their expiry.

**Cause.** A lane that can save nothing raises [a floor on its time](201-a-long-pause-counted-as-a-failure.md), and the floor never falls. If the owner's clock and its witnesses' are fast together, the lane's time stays in the future until the clocks reach it.
Every expiry before the floor then counts as past, even that of a key that is written later. The late fields are probably those that [a hash raised to its mark](221-two-holes-in-expiry-after-a-fast-clock.md).

**Not yet tried.** Once the lane can save again, it could delete what had expired by the floor, and then let the floor fall. Or it could refuse a write whose expiry lies between its clock and its floor.

**Test.** `known_bug_a_floor_from_fast_clocks_expires_keys_that_are_written_once_they_are_right`, which is expected to fail.
