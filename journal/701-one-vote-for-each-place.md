# 701 One vote for each place

Subject: map. State: current.

Each place of each stripe is one vote, so any failure that the stripes survive leaves a majority, and the voters need no placement of their own.

**Problem.** The prototype of [the vote](700-a-vote-on-each-version.md) seated nine hosts, spread over racks and pods (c087dc46). But failures count for each stripe, and any number of nodes may be away.
So the promises cover five deaths in five pods, and the death of newcomers that hold nothing yet. Either could take five of nine voters, and then nothing was repaired until an operator accepted a loss.
An older script, `hosts_that_have_been_away_together_each_get_their_own_roles_back`, failed with nine voters, and passes again unchanged.

|option|verdict|
|---|---|
|Nine voters, or 4m+1.|Built, and removed. A vote is 18 messages at any size, but five hosts of 240 can stop the map.|
|2m+1 voters in each pod.|It covers m deaths in each pod. But it needs rules for racks, newcomers and drains, and a minority of the nodes can still stop the map.|
|One vote for each host.|A zone may have most of the hosts and only m places of each stripe. So may newcomers with one lane each.|
|One vote for each place, cast by its own node.|It is exact. But at 4,000 nodes each change would be sent to all of them twice, by arithmetic 78 MB ahead of a failover.|
|**The same, cast by a few nodes of each host.**|Built.|

**The rule.** If every stripe has k of its k+m places, the survivors have over half of all places, since k > m. That one line covers hosts, racks, zones, pods, joins and drains.
The voters follow from the map, so the map has no field for them, and a map of release 0.1.0 needs no conversion for them.

A place's vote belongs to its last whole holder. An heir has none: at 3+2 on five hosts, two deaths and the death of both heirs lose nothing, and would leave three voters of seven.
An absent holder keeps its vote until its heir is whole. A first prototype took seats from absent hosts, and was left with one dead voter after a restart of every node.

Hosts share 32 seats equally, and each has at least one. So in a small cluster every node casts its own votes. In a larger one, the voting processes of half of the hosts could fail at the same moment while their neighbours live.
That is more than m hosts, and the map then waits until they are restarted.

**Restarted voters.** The prototype left a restarted voter out of a bare majority, and asked for all but m voters otherwise, since its vote might be an old copy. In its model, that bore two undetected copies at 6+2, one at 4+2 on six hosts, and none at 3+2 on five.
But it broke a promise that is far easier to meet: after a restart of every node, six whole pods of ten would have served nothing. So a restarted voter now counts like any other, and old copies are detected instead.
A copy of the directory already failed the check of its identity. The vote alone now fails its second count.
What is left is a forgery of both that file and the count, or a snapshot of the machine, which the prototype's rule did not cover either. To fork the map, such a node must also be all that two majorities share, in a partition in which the store is set back.

A node that keeps its lanes and loses its vote file has no votes until it is given a lane back. If that happens to most nodes in one restart, nothing is lost, but their stripes wait for `accept-loss --unverified-keys keep`.
Seed 7000941 showed that this command then changed nothing: it left the lanes with their dead holders, and the next plan found them unverified again. It now gives them back in the same change.

**Cost,** when one host dies. These are single runs of `cost_of_the_vote_when_a_host_dies`, in the optimised test build on a busy machine. The vote's time includes that of the scripted voters, and no encoding or sockets.

|nodes|hosts|proposals|bytes in each|the vote|the plan|
|---|---|---|---|---|---|
|240|240|239|19,166|0.5 ms|17 ms|
|960|240|239|19,790|0.7 ms|43 ms|
|4,000|250|249|19,518|1.5 ms|70 ms|

So a failover sends under 5 MB more, and needs the answers to half of that. By arithmetic that is 2 ms of a 10 Gbit/s link. It has not been measured on real hosts.

**Tests.** `any_failure_that_the_stripes_survive_leaves_a_quorum_in_every_version` forms random fleets with uneven racks and hosts, and kills, restarts, drains and adds hosts. In every version it fails each rack, and then as many more hosts as the stripes survive.
`every_node_is_restarted_beside_a_dead_zone_that_had_most_of_the_hosts` and `m_voters_of_every_pod_are_replaced_at_once` play two of those to the end.
