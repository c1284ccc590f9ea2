# 1643 A parity and an owner change apart

Subject: clients. Kind: bug. State: current. Replaces: 1380.

A planned change of a lane's owner and the handover of a parity of its stripe no longer come close together, in either order.

**Found** by the suite, in `thirty_restarts_double_no_increment`, which excused it.

**How it showed.** A write got `UNCERTAIN` in a planned restart.

**The cause.** A former owner saves its last writes only with the parities that it had. [1380](1380-a-move-ended-as-a-parity-left.md) guessed that both changes had to be in one version of the map. They need only be closer than the owner's lag. A script that delayed the owner's messages by up to 20 ms showed it in 11 of 450 histories:

- A move ended, and the parity was handed over 2 ms later, with deltas still on their way to it.
- A parity was handed over, and a lane was given back 2 ms later, before its owner had saved anything with the heir. This needed no delay at all.

**The fix.** The controller ends no move of a data lane, and gives none back by choice, from when a parity of the stripe announces its stop until 0.25 s after its handover. And a stopping parity goes on serving until half a second after the last such change in its stripes, which is as long as a former owner tries.

A first version waited until the stopping process had ended, which held returns up for 6 s. To let a former owner save with the new parity would need no waits. But its successor is then choosing a cut among the same parities.

**Cost.** A stop can take half a second longer just after a move. A move or a return can wait a third of a second, or as long as the stopping node waits for watches. Its heir may begin to rebuild meanwhile.

**Tests.** `no_write_is_uncertain_if_a_parity_stops_as_its_lane_moves`. `thirty_restarts_double_no_increment` now allows no `UNCERTAIN`.
