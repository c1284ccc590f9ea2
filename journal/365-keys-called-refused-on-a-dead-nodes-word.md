# 365 Keys called refused on a dead node's word

**How it showed.** In seeds 310915 and 315098 a controller on the lesser side of a partition said for seconds that served keys were refused. It named running nodes to be restarted, and mentioned `accept-loss`.

**Cause.** It heard a node that had been behind a firewall that rejects, and that the map called dead. That node had found every port closed, so the controller took all the others for dead, and itself for no minority.
It could write no map, being unsure of its own in one seed and without the store in the other. So no other controller could refute it (journal 326).

**Fix.** A closed port shows that a node is dead only if a member that the map calls up has found it closed. Otherwise the node is at most silent, and counts among those that the controller misses.

At first that held only for the status. A controller that was started behind the firewall, and could write, then took the same word for a majority, and halted every stripe until another refuted it.
The rule is now the detector's, and the status has no case of its own.

**Cost.** If the only survivors of a disaster are nodes that the map calls away, and the controller cannot change the map, `status` says `unknown` where it said `unavailable`. A controller that starts after such a disaster is unsure of its map until the dead have successors, or their loss is accepted.

**What is left.** If no controller can write the map, a witness behind such a firewall stays up in it. That looks just like the death of all the others: `known_bug_with_no_store_a_witness_behind_a_firewall_that_rejects_gets_served_keys_called_refused`.

**Tests.** `a_controller_that_is_unsure_of_its_map_calls_no_key_refused_on_a_dead_nodes_word`, `a_controller_that_has_lost_the_store_calls_no_key_refused_on_a_dead_nodes_word`,
`a_controller_that_starts_behind_the_firewall_halts_no_stripe_on_a_dead_nodes_word`, `a_disaster_that_only_a_node_which_was_away_survives_is_still_told`.
