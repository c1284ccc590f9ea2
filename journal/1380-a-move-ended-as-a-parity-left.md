# 1380 A move ended as a parity left

Subject: clients. State: current.

No data lane is moved or given back by choice while a parity of its stripe is stopping, since its owner's last writes could not be saved.

**Found** by the suite, in `thirty_restarts_double_no_increment`. Entry 810 left the cause untraced, and had the test allow it.

**How it showed.** A write got `UNCERTAIN` in a planned restart. With the test's excuse taken out, that happened in 2 runs of 75 on starved cores.

**The cause.** A build that logged every map showed it. One version both ended the move of a data lane, and handed a stopping parity's place to an heir. The former owner still had a write on its way. Such an owner waits for the parities that it had, and gave the write up after a second.

**The fix.** A stopping node announces itself 30 ms before it hands over. From then on the controller ends no move of its stripes' data lanes, and gives none back unless the stripe needs that. The move ends once the parity has an heir.
To have the former owner follow the new parity would change the stripe protocol, for an answer that was true anyway.

**What is left.** A move that ends just before the announcement has only those 30 ms. So the test of real processes, which may be starved for longer, still allows `UNCERTAIN`.

**Cost.** Such a move ends later, by the time of a handover.

**Test.** `no_write_is_uncertain_if_a_parity_stops_just_as_a_move_ends`.
