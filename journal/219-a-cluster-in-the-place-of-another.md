# 219 A cluster in the place of another

Subject: map. Kind: bug. State: current.

A new cluster needs `init`, and a node's map needs half of its members.

**How it showed.** The store was emptied while the members were paused, and eight fresh nodes called. They formed a new cluster, which answered "not found" for every saved key.
In another run one node of an earlier cluster called first, its map was stored, and nothing was repaired from then on. Both times `status` said to restart the nodes that had the data.

**Cause.** A controller did not know which cluster was its own. It formed one unasked, and adopted any first map.

**Fix.** A new cluster takes the operator's word, since an empty store cannot tell whether it once had a map. `stripewell init` gives that once, and the guide uses it.
`--nodes` gives it for as long as the controller has the flag, which suits `up` and tests. It has left the sample settings, and no longer has a default.

A node's map fills an empty store only when half of the nodes that hold its lanes are heard, and no other cluster has more callers. `--cluster ID` settles the question: that map is taken from any one node, and no other from a node or the store.

`status` names the nodes of another cluster and says how to go back to it, and is `unknown` while k of them call. It advises a restart only for a node of a lost timeline, once the cluster is protected.

Any trace of a cluster stops a new one, whether it is asked for or not. A node that had lost its map and kept its lanes used to count as fresh, and `init` forgot a node that had shown a map and stopped.
The store also keeps the cluster's id apart from the map. So one whose damaged map was removed, as the runbook says, acts as if it had `--cluster`.

**A record outside the store.** A controller that runs on writes its map back. One that was restarted with a wholly empty store saw just what it sees at a first start, so with `--nodes` it still formed a cluster beside paused members, and with no `--cluster` it took another of which half called.

It now keeps its cluster's id and its members' peer addresses in `--members-file`, by default beside `--dir`. While it has no map it tries those ports every second. A paused or cut-off node cannot call, but its port is not closed.
While k of them are neither closed nor taken by some other node that calls, it acts as if it had `--cluster`, and `status` says why. Fewer cannot hold a stripe, and a stray must not hold up a new cluster.
The id alone would not do: whoever stops a trial cluster, removes its store and starts another would be refused.

**Stopped members.** A closed port used to count as the end of a member, though its state directory may have lanes. Fresh nodes then formed a cluster, and the members could not join it when they were started.
The file now says whether any member has a state directory. If so `--nodes` forms nothing, and it takes `init`. `up` removes the file if no map and no node's directory is left.
And whatever has become of the recorded members, the map of another cluster is taken only with `--cluster`.

**Left.** The same two things happen if the file is lost with the store, or was never set beside etcd, since nothing then differs from a first start. `--nodes` also forms one if members with no state directories are behind a firewall that rejects, which looks just like their end.
A controller with `--nodes` must form a cluster at its first start, so only removing the flag would end that case.
Taking no map at all without `--cluster` was tried. It ends the second case, but a controller that has lost the store and the file then never takes its own cluster back unaided, and so repairs nothing. Five tests of that recovery failed, and it was taken out.
The members keep their keys, and `status` says how to go back to them. `known_bug_a_controller_that_may_form_unasked_does_so_beside_members_that_it_cannot_hear` and `known_bug_a_controller_that_names_no_cluster_takes_another_that_calls_first` show it.

**Cost.** A file or a key in the store, and a file outside it, which must be removed if a new cluster is wanted while the old one's machines are off. One more step in the guide. With an empty store, no `--cluster` and most nodes gone for good, the operator must name the cluster.

**Tests.** `an_empty_store_waits_for_the_members_however_many_fresh_nodes_call`, `a_stray_node_of_an_earlier_cluster_does_not_fill_an_empty_store`, `a_cluster_that_has_formed_beside_another_says_so_and_can_give_way`,
`no_cluster_forms_beside_a_node_that_has_lanes_and_has_lost_its_map`, `no_cluster_forms_on_request_after_a_node_has_shown_a_map`, `a_store_that_has_lost_only_its_map_waits_for_its_own_cluster`,
`a_controller_that_runs_on_keeps_its_cluster_whoever_calls`, `a_controller_that_has_lost_its_whole_store_waits_for_the_members_that_it_recorded`, `recorded_members_that_have_ended_hold_up_no_new_cluster_on_their_ports_or_on_others`,
`no_cluster_forms_beside_paused_members_though_the_whole_directory_is_lost`, `a_cluster_forms_afresh_once_the_recorded_members_have_ended`,
`no_cluster_forms_unasked_in_the_place_of_stopped_members_that_have_state_directories`, `no_other_cluster_is_taken_in_the_place_of_recorded_members_that_are_stopped`,
`stopped_members_get_their_cluster_back_though_the_store_is_lost_and_fresh_nodes_call`, `a_record_of_members_holds_up_no_new_cluster_once_their_directories_are_gone`,
`a_cluster_forms_on_request_once_and_only_if_none_is_named`, and the guide's own test, which sees that nothing forms before `init`.
