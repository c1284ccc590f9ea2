# 414 Layers that kept idle hosts from a narrow stripe

Subject: failures. Kind: bug. State: current.

Those of ended processes give way.

**How it showed.** In the simulator a 2+3 stripe served nothing for good, beside two running hosts that held nothing of it.

**Cause.** An owner and its first heir had ended with no state directory, and were restarted empty. Their layers stayed in the map, and kept their hosts from every other place.
Two parities then died, and stayed vacant. That left too few holders to witness the next heir's cut, so it was never whole, and the layers never went.

**Fix.** In a stripe with no quorum, a provisional place that finds no other heir may have the host of a layer whose node is dead, had no state directory, and has a successor on its host and port. The layer stays in the map.
It may also have the host of a provisional stand-in. In another seed one had gone to a parity's restarted node, where each kept the other place from a proper holder.

**Cost.** If that process did live beside its successor, its host would have two places of the stripe until the rebuild ends. That takes a code with k at most m, which was serving nothing.

[500](500-living-layers-above-an-ended-one.md) does the same for the living layers of such a place, and tells what is left.

**Tests.** `a_stand_in_keeps_no_heir_from_a_stripe_that_serves_nothing`, `the_layers_of_ended_processes_keep_no_heir_from_a_stripe_that_serves_nothing`.
