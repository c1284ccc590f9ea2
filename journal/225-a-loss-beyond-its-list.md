# 225 A loss that went beyond its list

Subject: operating. Kind: bug. State: current.

The controller gives up only listed lanes, of nodes that are known or said to have stopped.

**How it showed.** Three nodes were dead, and `accept-loss` listed one lane. A healthy node paused for a second as `--yes` ran, and its lane was emptied too (seed 145054).
Owners that were only cut off, by a growing partition or a firewall that rejects, went on serving values that had since been overwritten.

**Cause.** The request named nothing, and the controller emptied whatever its failure detector called away. The one guard was in the command, on an earlier status. It took a closed port for death, and let any m silent nodes pass.

**Fix.** The controller makes the list, by the same survey that later empties the lanes, and the request carries it back. It refuses if a lane is not on the list, or has changed owner since.

An emptied lane's new owner serves at once, so the old one must be unable to. Every absent node of the stripe must therefore have a living successor on its own client socket, or be one that the operator has vouched for.
So must the other absent members, if they are enough for a lease by an older map. That needs no second version of the map, since the former owners themselves have ended. A node that was heard in the last 2 s is waited for, whatever the operator says.

`--list ID` binds a command to a list. Without it, the command keeps within the last list that was shown, which each controller remembers until the loss is over or it is restarted.
If it has none, the flag covers only nodes whose ports are closed, as the members or the command itself have found.

At first a list of damaged slots was forgotten at the next change of the map, since no stripe was halted. And a list's id also fitted a later loss of the same lanes, in any cluster. It now depends on the owners' incarnations.

**Cost.** After a crash with no restart, `--silent-nodes-are-stopped` is now needed. The admin messages changed. The flag still takes the operator's word, since nothing else can tell a machine that is off from one that is cut off.

**Tests.** `a_node_that_falls_silent_after_the_list_was_made_keeps_its_lanes`, `a_loss_that_has_grown_since_it_was_listed_is_not_accepted`, `a_closed_port_is_no_proof_that_a_node_has_stopped`,
`a_list_is_of_no_use_for_a_later_loss_of_the_same_lanes`, `a_hiccup_is_waited_out_even_if_it_got_its_node_onto_the_list`.
`a_node_that_fell_silent_during_a_loss_is_not_vouched_for_until_a_list_has_named_it`, `a_list_of_damaged_slots_is_remembered_though_no_stripe_is_halted`, `a_command_agrees_to_no_more_than_was_shown`.
The simulator's operator vouches only for processes that have ended.

## A paused node that no list had named

With no list, the flag at first covered every node that had fallen silent within a second of the others, unless those had died, and every node that the controller had never heard.
So a pause that began with a power cut, or before a controller's restart, cost a node its lanes. Both were guesses, and are gone: a node that is only silent must have been shown to the operator.
If every member has ended, none is left to try the ports, so the command dials them. A paused process still accepts a connection.
If every holder is silent, and none is living or dead, the command that refuses shows the list itself, so that a second run goes ahead: `a_cluster_that_is_all_silent_is_given_up_only_once_its_nodes_have_been_shown`.

**Cost.** After a power cut of some hosts, a script must list the loss first or [run the command twice](481-a-script-that-never-got-past-a-power-cut.md), unless the nodes have been started again at their addresses.

**Tests.** `a_node_that_paused_as_the_others_fell_silent_is_not_given_up_unlisted`, `a_paused_node_that_a_new_controller_has_never_heard_is_not_given_up_unlisted`, `a_node_that_paused_as_the_others_died_is_not_given_up_unlisted`,
`with_no_list_the_operators_word_covers_only_nodes_whose_ports_are_closed`, `a_loss_is_not_accepted_unasked_while_its_nodes_could_wake_and_serve_again`.

## A twin on another machine

Another machine that was given a node's `--host` and address passed for proof that the node had ended. A node's profile now names its client socket, by the boot's id, the network namespace and the bound address.
Two processes cannot have that at once, so only a successor with the same one is proof. `/etc/machine-id` would not do to tell a reboot from a twin: images and clones share it.

**Cost.** Eight bytes for each member of the map. After a reboot, or in a new container, accepting a loss takes the operator's word, and the bound on lost writes in `status` goes on growing.

**Test.** `a_twin_on_another_machine_is_no_proof_that_a_node_has_ended`.

## Slots that were listed, and lost nothing

Finished stand-ins count only once a loss is accepted, so their slots were listed as given up. The list now names them apart, and is no consent to empty them if a stand-in fails meanwhile.
`status` still has them among the refused slots, which they are until then. `restore --lost` reads no backup for them.

**Test.** `a_loss_that_finished_stand_ins_avert_is_not_listed`.
