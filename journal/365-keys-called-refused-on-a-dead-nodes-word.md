# 365 Keys called refused on a dead node's word

Subject: operating. Kind: bug. State: current.

Only a member that is up can witness a closed port.

**How it showed.** In seeds 310915 and 315098 a controller on the lesser side of a partition said for seconds that served keys were refused. It named running nodes to be restarted, and mentioned `accept-loss`.

**Cause.** It heard a node that had been behind a firewall that rejects, and that the map called dead. That node had found every port closed, so the controller took all the others for dead, and itself for no minority.
It could write no map, being unsure of its own in one seed and without the store in the other. So no other controller could refute it (journal 326).

**Fix.** A closed port shows that a node is dead only if a member that the map calls up has found it closed. Otherwise the node is at most silent, and counts among those that the controller misses.

At first that held only for the status. A controller that was started behind the firewall, and could write, then took the same word for a majority, and halted every stripe until another refuted it.
The rule is now the detector's.

**Cost.** If the only survivors of a disaster are nodes that the map calls away, and the controller cannot change the map, `status` says `unknown` where it said `unavailable`. A controller that starts after such a disaster is unsure of its map until the dead have successors, or their loss is accepted.

**With no store.** If no controller can write the map, a witness behind such a firewall stays up in it. That looks just like the death of all the others, as seed 404459 showed.
So a controller that cannot write the map, or is unsure of it, takes closed ports for no proof against m+1 holders of one stripe, who could be serving by themselves. Their slots are doubtful, and it does not advise `accept-loss`.
If that many really die meanwhile, `status` lists their slots as lost only once the map can be written. Until then it says `unavailable` if it hears most nodes, and otherwise `unknown`.

**Tests.** `a_controller_that_is_unsure_of_its_map_calls_no_key_refused_on_a_dead_nodes_word`, `a_controller_that_has_lost_the_store_calls_no_key_refused_on_a_dead_nodes_word`,
`a_controller_that_starts_behind_the_firewall_halts_no_stripe_on_a_dead_nodes_word`, `a_disaster_that_only_a_node_which_was_away_survives_is_still_told`,
`with_no_store_closed_ports_are_no_proof_against_holders_that_could_serve_by_themselves`, `a_controller_that_is_unsure_of_its_map_takes_closed_ports_for_no_proof_against_a_quorum`.
