# Bugs that the fault tests found

**With `--confirm-reads`, a halted stripe answered no reads** (torture, seed 4). Three nodes were killed, both
parities of a stripe among them. Its living owners had every page, but waited for those parities to confirm each
read, for ever. Now a lease that was asked for after the read confirms it instead, which trusts no clock either.
Test: `nodes_that_confirm_every_read_still_serve_a_stripe_whose_parities_are_dead`.

**A restored store stranded nodes for good** (simulator). The store went back one version a millisecond after a change,
a second controller made the same change under another number, and three nodes of seven could never follow it. The two
timelines are now merged (`journal/012`). Tests: `timelines_that_altered_different_stripes_are_merged`,
`the_places_on_which_two_timelines_differ_are_rebuilt` and `three_timelines_are_merged_one_after_another`.

**A drained node left stripes without protection** (random faults on the controller alone). It was the only host that
could relieve some stand-ins, and was passed over; when it no longer was, each move to it was cancelled and begun again.
Test: `a_drained_node_is_used_again_rather_than_leave_stripes_unprotected`.

**On a busy machine, ten seconds of silence never ended** (torture, seeds 1, 8, 10 and 11). A stripe with m silent holders
waits 10 s before it spends its last slack. That wait began again whenever any other holder was 300 ms late with a
beat, so its keys stayed out: for over 60 s on two crowded cores. The wait now goes on through a lapse of under 2 s.
Test: `a_bystander_that_is_late_now_and_then_does_not_put_that_off_for_ever`.

**A plain drain could corrupt a lane** (an independent reading, then confirmed on real processes with 1 MiB values). The
pages of unsaved writes are folded into a new follower just ahead of the message that tells it the lane's length. If they
filled a frame and the follower ticked in between, it trimmed itself to a length of zero. Pages of zeros have a good
checksum, so a moved lane came out wrong unnoticed. 10,000 seeds had missed it, because frames were the one bound that
the simulator did not shrink. Now it does, and a follower trims only once it is whole. The `baseline` commit has this bug.
Test: `a_new_parity_that_ticks_between_its_first_folds_keeps_them`.
