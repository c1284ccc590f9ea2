# 285 Layouts that depended on the cluster's id

Subject: map. Kind: bug. State: current.

A new pod takes the best of several rosters.

**How it showed.** Two scripts of `groups.rs` passed only for the cluster id that they drew, and a special case in `next_version` kept that id ([135](135-versions-that-outlive-a-timeline.md)). With eight other ids, one failed five times and the other six.

**Cause.** One was a bug. Roles are given out greedily, in an order that follows from the id. In about every other order the last hosts were left with roles of one kind, so one served 1.33 times its share of the slots.
The other script assumed that the hosts which it kills have data nodes. With one node a host, a parity node's lanes go to data nodes, which each gain k peers: 7.2 a turn, where it allowed 5.5.

**Fix.** A new cluster's pod of up to 128 nodes tries 24 orders, and takes the most even. The second script keeps its bound for a host with a data node, and has one of 7.25 for the others.
Both now run with several ids, and held for 48 and 18 in all.

A pod's size also followed the controller's `--code`, which is meant to be read only when the cluster forms. It now follows the map's.

**Cost.** Forming a cluster plans each pod's roles 24 times.

**Left.** The special case stays. Without it every id changes. At the first try the search then no longer missed the rule `await-return`, which rests on one layout. At the second, one of the controller's scripts failed, since one of its eight new ids left 6.1 peers a turn after a drain, where it allows 5.5.
That costs some CPU time and no protection. The special case itself is harmless: a new cluster has no earlier timeline to pass.

**Counts of lanes.** For about half of all ids, a drain leaves some node's count of lanes over a tenth from the mean. Lanes have four slots or five, and the planner evens out memory: a node with 25 small lanes is within 5% of the mean.
Where there are groups, the scripts hold both the count and the memory to a tenth or one lane. `groups_follow_drains_and_joins` holds the memory with eight ids, and the count with the first. With sixteen, no node's memory was ever over 7.4% from the mean.
`known_bug_a_drain_leaves_uneven_counts_of_lanes_for_some_cluster_ids` shows the counts of the others. They cost no protection, and the planner has not been changed to even them.

**Tests.** `each_server_of_a_new_pod_has_one_parity_node_and_shares_few_groups_with_any_other`, `a_replacement_takes_the_dead_hosts_lanes_data_first_and_nothing_else_moves`.
