# 225 A loss that went beyond its list

**How it showed.** Three nodes were dead, and `accept-loss` listed one lane. A healthy node paused for a second as `--yes` ran, and its lane was emptied too (seed 145054).
Owners that were only cut off, by a growing partition or a firewall that rejects, went on serving values that had since been overwritten.

**Cause.** The request named nothing, and the controller emptied whatever its failure detector called away. The one guard was in the command, on an earlier status. It took a closed port for death, and let any m silent nodes pass.

**Fix.** The controller makes the list, by the same survey that later empties the lanes, and the request carries it back. It refuses if a lane is not on the list, or has changed owner since.

An emptied lane's new owner serves at once, so the old one must be unable to. Every absent node of the stripe must therefore have a living successor on its host and client port, or be one that the operator has vouched for.
So must the other absent members, if they are enough for a lease by an older map. That needs no second version of the map, since the former owners themselves have ended. A node that was heard in the last 2 s is waited for, whatever the operator says.

`--list ID` binds a command to a list. Without it, the command keeps within the last list that was shown, which each controller remembers until the loss is over or it is restarted.
If it has none, the flag does not cover a node that fell silent over a second after the loss began, with its connection open. The operator may have read the status before that, and a pause would cost the node its lanes.
Nor does it cover any node whose connection is open, if a holder of a halted stripe is dead: `a_node_that_paused_as_the_others_died_is_not_given_up_unlisted`.

At first a list of damaged slots was forgotten at the next change of the map, since no stripe was halted. And a list's id also fitted a later loss of the same lanes, in any cluster. It now depends on the owners' incarnations.

**Cost.** After a crash with no restart, `--silent-nodes-are-stopped` is now needed. The admin messages changed. The flag still takes the operator's word, since nothing else can tell a machine that is off from one that is cut off.

**Tests.** `a_node_that_falls_silent_after_the_list_was_made_keeps_its_lanes`, `a_loss_that_has_grown_since_it_was_listed_is_not_accepted`, `a_closed_port_is_no_proof_that_a_node_has_stopped`,
`a_list_is_of_no_use_for_a_later_loss_of_the_same_lanes`, `a_hiccup_is_waited_out_even_if_it_got_its_node_onto_the_list`.
`a_node_that_fell_silent_during_a_loss_is_not_vouched_for_until_a_list_has_named_it`, `a_list_of_damaged_slots_is_remembered_though_no_stripe_is_halted`, `a_command_agrees_to_no_more_than_was_shown`.
`known_bug_a_paused_node_that_was_never_listed_is_given_up_on_the_operators_word` shows what is left: a command with no list before it stays possible, for scripts, and cannot tell a pause from a power cut that began with it. The simulator's operator vouches only for processes that have ended.

**Also left.** A controller knows a machine only by its `--host` and address, so another that is given both passes for proof: `known_bug_a_twin_on_another_machine_counts_as_proof_that_a_node_has_ended`. A boot's id would not tell it from a reboot.
And the list has the lanes that finished stand-ins will save, since they count only once the loss is accepted: `known_bug_a_loss_that_finished_stand_ins_avert_is_listed_all_the_same`.
