# The map and placement: decisions

<!-- generated -->

- [004 Leases, the control plane and placement](../004-control-plane-and-placement.md). Controllers keep one map in a store, and stripes stay within pods. *Replaced in part by [045](../045-leases-from-the-stripe.md).*
- [010 Placement: lightest first, ties by lot](../010-placement.md). One rule places every lane: the lightest node that the failure domains allow.
- [012 A store that forgets](../012-a-store-that-forgets.md). Nodes are the map's backup, and forked maps are merged stripe by stripe. *Replaced in part by [045](../045-leases-from-the-stripe.md).*
- [014 The stores, and the controller's process](../014-the-stores-and-the-controllers-process.md). etcd gets changes and snapshots; a file gets the whole map. *Replaced in part by [045](../045-leases-from-the-stripe.md).*
- [031 Short turns and even nodes](../031-short-turns-and-even-nodes.md). Keep the controller's turns short, and compare loads in whole lanes.
- [032 Room when there is no choice](../032-room-when-there-is-no-choice.md). In a narrow pod, each node bounds its parities so that a lost host's lanes will fit.
- [089 Few peers, and a rebuild that stays wide](../089-few-peers.md). Form a ring, and prefer existing links, so that a node has eight peers. *Replaced by [128](../128-parity-nodes.md).*
- [090 What a large server runs](../090-what-a-large-server-runs.md). A server runs one node for every four cores.
- [127 Writes through two failures](../127-writes-through-two-failures.md). The map remembers failed nodes for a week, so that a failure does not lower the limit on writes.
- [128 Parity nodes](../128-parity-nodes.md). Cut a wide pod into groups of k data nodes and m parity nodes, so that a data node has two peers.
- [135 A backup that remembered versions which the cluster had forgotten](../135-versions-that-outlive-a-timeline.md). Versions follow the clock in nanoseconds, so that they pass those of a timeline that nobody remembers.
- [700 A vote on each version of the map](../700-a-vote-on-each-version.md). Nodes choose each version's successor by single-decree Paxos before it is stored, so the map has one timeline and the merge of forks is gone.
- [701 One vote for each place](../701-one-vote-for-each-place.md). Each place of each stripe is one vote, so any failure that the stripes survive leaves a majority, and the voters need no placement of their own.
- [702 A disaster that no quorum can record](../702-a-disaster-that-no-quorum-can-record.md). With no quorum, a controller tells the status and the nodes which members are away, so that both behave as in a halt though the map stands still.
- [721 An empty store takes only a named cluster](../721-an-empty-store-takes-only-a-named-cluster.md). A controller with no map takes only the cluster that `--cluster`, its store or its members file names, and forms a new one only on an operator's word and with no trace of another.
- [782 Nodes are weighed by their memory](../782-nodes-are-weighed-by-their-memory.md). A node's load is its slots over its room for lanes, so a server with smaller nodes adds to a cluster's capacity.
- [783 A small slot map](../783-a-small-slot-map.md). Groups take stripes in runs, and each place stays on one node of its group. That leaves two or three ranges a master, but up to seven in a small pod with vacancies.
- [800 A separate check of the vote and of readiness](../800-a-separate-check-of-the-vote-and-readiness.md). No change is proposed while the store cannot be written, the last resort waits for an operator if most state directories may come back, and two kinds of bystander no longer hold `/readyz` up.
- [831 Nodes that wait are shown the map](../831-nodes-that-wait-are-shown-the-map.md). While no majority can admit them, nodes are sent the map before they join, which ends two known issues and the memory of earlier votes.
- [832 Timelines that the vote cannot settle](../832-timelines-that-the-vote-cannot-settle.md). The members file records the latest version, so old state directories cannot fork the map after their loss was accepted, and a store that is set to an abandoned version gets the nodes' map.
- [921 A controller on etcd records the version](../921-a-controller-on-etcd-records-the-version.md). With `--etcd` and no `--members-file`, a controller keeps the map's latest version in its user's state folder, so the fork of 832 is closed by default.
- [931 Controllers pool their records](../931-controllers-pool-their-records.md). One controller's record of an accepted loss now stops every controller from undoing it, and the history in which no trace can be reached is a known issue, where it was an exception to a promise. *Open.*
- [971 What a change of the map costs](../971-what-a-change-of-the-map-costs.md). Every node still has the whole map, but gets each change once, in under a third of the bytes, and saves only the change. *Open.*
- [980 Another code or number of stripes, by copying keys](../980-reshape.md). One mechanism splits, merges and recodes: the keys of a few old stripes are copied into new ones, and one version of the map switches their slots.
- [981 Which stripes a reshape converts together](../981-blocks-of-a-reshape.md). A reshaped cluster is within a tenth of a new one in memory and evenness, but its `CLUSTER SLOTS` is longer, and not all stripes can merge. *Open.*
- [1022 A node at a new address counts once](../1022-a-node-at-a-new-address-counts-once.md). A node that returned at a new address before its old process was missed counted twice, which moved lanes for nothing.
- [1032 The last fork, and a slow clock](../1032-the-last-fork-and-a-slow-clock.md). No default can remove the fork of [931](../931-controllers-pool-their-records.md) without taking back promised availability, and a version now always passes the recorded one. *Open.*
- [1071 Maps on a full link](../1071-maps-on-a-full-link.md). Long control messages are compressed, and a node that is late with a change is no longer sent ever more copies of it.
- [1077 The control plane at 4,000 nodes](../1077-the-control-plane-at-4000-nodes.md). A failover's change is now 2 KB at any size, but one controller could not hear 4,000 nodes, and its plans still grow with the cluster. *Open.*
- [1080 A reshape beside large values](../1080-a-reshape-beside-large-values.md). Four faults kept a reshape from ending, or gave a needless `UNCERTAIN`, while large values were being rewritten. *Open.*
- [1081 From ten hosts to 240, on real processes](../1081-from-ten-hosts-to-240.md). Ten real nodes grew to 240 and went from 4+2 to 10+2 through six deaths with every answer right, and ended within a tenth of a new cluster in memory and evenness.
- [1083 The lanes of vacant roles lie in runs](../1083-vacant-roles-in-runs.md). Servers of four nodes now keep to four ranges a master through growth, drains and replacements, but a cluster that formed with no groups does not. *Open.*
- [1084 Planning only what has changed](../1084-planning-only-what-has-changed.md). The controller's longest turn is three to six times shorter from 240 nodes on, but still grows with the cluster. *Open.*
- [1400 Votes outrank the count of nodes](../1400-votes-outrank-the-count-of-nodes.md). A controller that hears most votes replaces silent nodes, however few of the nodes it hears.
- [1401 Unequal hosts limit the whole pod](../1401-unequal-hosts-limit-the-whole-pod.md). Every node limits its writes to what its pod's survivors could hold, and whole lanes move out of the way of lost ones.
- [1453 A host remembers an accepted loss](../1453-a-host-remembers-an-accepted-loss.md). The empty nodes that run when a loss is accepted now record that on their hosts, so the lost directories cannot undo the loss when they come back there. *Open.*
- [1580 A reshape follows a queue](../1580-a-reshape-follows-a-queue.md). The copy of a list or a stream follows its edits, so a long queue in use no longer keeps its slots closed while it is copied.
- [1604 A copy follows a trim](../1604-a-copy-follows-a-trim.md). A trim of a large sorted set is sent to a reshape's targets as its two bounds, so a sliding window no longer keeps its slots closed.
- [3051 Reviews and changes in a large cluster](../3051-reviews-and-changes-in-a-large-cluster.md). A review now costs one pass over the members, and the rest follows what is in doubt. A change of the map still reads the whole map several times. *Open.*
- [3052 A sentry for each host](../3052-a-sentry-for-each-host.md). Above 1,000 nodes, one node of each host sends every heartbeat, and the others send one in five while they have no news.
- [3054 The chance of losing keys](../3054-the-chance-of-losing-keys.md). `cargo xtask odds` works out the chance of a loss from real maps, and [the guide](../../docs/sizing.md#the-chance-of-losing-keys) advises 8+3 from about 200 servers.
- [3103 An attempt to break sentries](../3103-an-attempt-to-break-sentries.md). [Resting nodes](../3052-a-sentry-for-each-host.md) and the controller's shorter reviews were tried from outside on real processes, and no fault broke them.
- [3603 A sentry checks on its wards](../3603-a-sentry-checks-on-its-wards.md). A sentry pings its host's resting nodes, so one that hangs alone is missed as soon as in a small cluster.
