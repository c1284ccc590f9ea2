# 5104 An owner of 0.4.0 steered writes to new fronts

Subject: clients. Kind: bug. State: current.

In the upgrade, go-redis gave its program `MOVED` for 1 to 12 of 1,750 calls on a hot slot.

**Found by** order9-7.

**Cause.** An owner of 0.4.0 steers any request to a front, and a later front sends a write back. go-redis ran out of redirections.

**Fix.** No map has fronts below cluster version 5. The controllers are upgraded first, so the fronts end before any node is new. That also keeps old nodes from turning fronts on, as they do by default.

A new front could have hidden from an old owner instead, which then steers nobody to it. But old nodes would still show it in their maps, and it would drop unread writes in a cluster that had never asked for fronts.

**Cost.** A hot key has no fronts during the upgrade, even with `--hot-key-reads`. The changelog says so.

**Test.** `a_new_controller_ends_the_fronts_of_the_last_release`.
