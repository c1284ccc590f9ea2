# 1761 No move ends beside a stopping parity

Subject: clients. State: current.

The move of a data lane does not end while a parity of its stripe is stopping, so a planned restart gives no write `UNCERTAIN`.

**Who found it.** The suite, in `thirty_restarts_double_no_increment`, which was then made to allow it. [1380](1380-a-move-ended-as-a-parity-left.md) traced it.

**The cause.** One version of the map both ended a move and handed a parity over. The former owner saves its last writes at the parities that it had, and the parity that had read that version no longer took them.

**The fix** is the first half of what 1380 tried and did not keep. A node says that it is stopping 30 ms before it hands over, and from then on no data lane of its parities' stripes ends its move. The handover cancels that move, and it begins again later. Lanes that are given back need no such rule, since no stripe with a returning holder is handed over.

**Why the first script passed without it.** A prompt controller almost never does both in one version. It must be held up, so that it reads both reports at once, and starved cores did that. Two more scripts then passed because they looked too early: the former owner waits before it gives the write up.

**Tests.** `no_write_is_uncertain_if_a_parity_stops_just_as_a_move_ends` stops the parity at each of 60 moments, with and without a pause of the controller for 40 ms. Without the fix, 34 of the 60 runs with a pause had `UNCERTAIN`, and none of the others. With it, none has.
`thirty_restarts_double_no_increment` allows no `UNCERTAIN` again, unless the controller has found a node silent, which is a failover. On starved cores it had none in 24 runs, but neither had 23 runs without the fix.

**Cost.** A copy that became whole within those 30 ms is made again.
