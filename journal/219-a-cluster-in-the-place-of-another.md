# 219 A cluster in the place of another

**How it showed.** The store was emptied while the members were paused, and eight fresh nodes called. They formed a new cluster, which answered "not found" for every saved key.
In another run one node of an earlier cluster called first, its map was stored, and nothing was repaired from then on. Both times `status` said to restart the nodes that had the data.

**Cause.** A controller did not know which cluster was its own. It formed one unasked, and adopted any first map.

**Fix.** A new cluster takes the operator's word, since an empty store cannot tell whether it once had a map. `stripewell init` gives that once, and the guide uses it.
`--nodes` gives it for as long as the controller has the flag, which suits `up` and tests. It has left the sample settings, and no longer has a default.

A node's map fills an empty store only when half of the nodes that hold its lanes are heard, and no other cluster has more callers. `--cluster ID` settles the question: that map is taken from any one node, and no other from a node or the store.

`status` names the nodes of another cluster and says how to go back to it, and is `unknown` while k of them call. It advises a restart only for a node of a lost timeline, once the cluster is protected.

Any trace of a cluster stops a new one, whether it is asked for or not. A node that had lost its map and kept its lanes used to count as fresh, and `init` forgot a node that had shown a map and stopped.
The store also keeps the cluster's id apart from the map. So one whose damaged map was removed, as the runbook says, acts as if it had `--cluster`.

**Left.** If the whole store is gone and no member is heard, a controller with `--nodes` forms a new cluster, and one with no `--cluster` takes another cluster of which half calls.
What it then sees is exactly what it sees at a first start, or when that other cluster has lost its own store, so no rule can tell them apart. A record outside the store would only be a second store, and `--cluster` is that record.
The members keep their keys, and `status` says how to go back to them. `known_bug_a_controller_that_may_form_unasked_does_so_beside_members_that_it_cannot_hear` and `known_bug_a_controller_that_names_no_cluster_takes_another_that_calls_first` show it.

**Cost.** A file or a key in the store. One more step in the guide. With an empty store, no `--cluster` and most nodes gone for good, the operator must name the cluster.

**Tests.** `an_empty_store_waits_for_the_members_however_many_fresh_nodes_call`, `a_stray_node_of_an_earlier_cluster_does_not_fill_an_empty_store`, `a_cluster_that_has_formed_beside_another_says_so_and_can_give_way`,
`no_cluster_forms_beside_a_node_that_has_lanes_and_has_lost_its_map`, `no_cluster_forms_on_request_after_a_node_has_shown_a_map`, `a_store_that_has_lost_only_its_map_waits_for_its_own_cluster`,
`a_cluster_forms_on_request_once_and_only_if_none_is_named`, and the guide's own test, which sees that nothing forms before `init`.
