# 309 A floor that stayed in the future

Subject: clients. Kind: bug. State: current.

After several clocks were fast in a stall, new keys expired early. The floor is now released.

**How it showed.** In the recorded check's episode `clocks`, on `6+2/8x2` with seed 830012, every host's clock was 60 s fast for 3 s, while one host was paused and none was spare.
The clocks were then put right. Yet for the remaining 20 s, some lanes acknowledged writes that had an expiry, and at once said "not found". Some fields of a large hash also outlived their expiry.

**Cause.** A lane that can save nothing raises [a floor on its time](201-a-long-pause-counted-as-a-failure.md), and the floor never fell. If the owner's clock and its witnesses' were fast together, the lane's time stayed in the future.
Every expiry before the floor then counted as past, whether it was given as `PXAT` or as `EX`. A holder had one floor for its whole stripe, so a takeover could bring it to any other lane, much later.

**Fix.** Each lane has its own floor, and its owner *releases* one that is ahead of its clock.

1. One urgent pass of the expiry scan deletes all that the floor hides.
2. Once that is saved, a round of witnesses forgets the floor. A floor is ranked by its author and its count of releases, so a witness that missed the round cannot bring it back.

Until then, a write whose expiry is below any floor that was asked for waits, and then gets `TRYAGAIN`.

A note in the lane's header of the floor that had been purged was rejected. Witnesses' floors differ a little, so an heir would find a higher one, and delete every key written since.

**Cost.** A log's header is 320 bytes longer, and the messages of witnesses have changed. After such a fault, those writes wait for one pass over the lane, and on an heir for its rebuild.
While the lane can save nothing, the keys that it had still expire by the floor.

**Tests.** `a_floor_from_fast_clocks_expires_no_key_that_is_written_once_they_are_right`, `a_floor_binds_no_other_lane`,
`a_floor_is_released_only_once_the_last_key_that_it_hides_is_deleted`,
`a_floor_that_was_released_does_not_come_back_from_a_witness_that_missed_it`, `a_lower_floor_can_be_raised_after_a_release`,
`a_purge_is_urgent_until_nothing_is_left_that_a_slower_clock_would_treat_otherwise`. The episode passes with its seed.
