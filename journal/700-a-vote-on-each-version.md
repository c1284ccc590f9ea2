# 700 A vote on each version of the map

Subject: map. State: current. Replaces: 207, 485, 495, 522, 588, 591, 594, 595, 628, 640, 641, 642, 643, 644, 655, 667, 668, 669, 670.

Nodes choose each version's successor by single-decree Paxos before it is stored, so the map has one timeline and the merge of forks is gone.

**Problem.** A node obeyed a map as soon as the store had it, and a store can be set back. The merge worked out afterwards which side had run. It had grown to eight timers, two messages, a file, about 100 tests and some 36 entries of this journal,
and each fix bred a new case. Of 1,800 random splits with a set-back, 990 forked and 11 never healed. Two known issues lost data.

**Options.** The figures in this section are those of a prototype (c087dc46) and of its model. The model searched 103 million states, with two controllers, two or three changes, moves, layers, deaths, empty restarts, old copies,
and a store that may return any old version. It left out pages and leases, and caught all 14 breaches that were planted in it. It gave each host one vote, so it does not cover the weights of [701](701-one-vote-for-each-place.md), and is not kept here.

|option|verdict|
|---|---|
|Hear k holders before a change.|It forks with no failure, within 26 states, since two controllers can both hear first.|
|A stripe's holders vote on its epochs.|It holds for k > m, and forks at 2+2. But members, settings and restores could still fork, and a death would take hundreds of votes.|
|Refuse codes with k < m+2, and keep the merge.|466 of 600 splits still forked at 4+2 and 6+2.|
|Raft among the controllers.|Not built. Their disks can be set back like etcd's, so nothing could be deleted.|
|**Nodes vote on each version.**|No fork in the 1,800 splits, and none failed to heal. The prototype deleted 1,908 lines of the product, and added 441.|
|The same, with no shared store.|It passed 1,500 seeds. But users have deployed etcd, and its compare-and-swap guards the last resort.|

**The design.** Only a change that has won is stored or sent. The controller that made a version owns the next one's lowest ballot, so a change usually takes one round trip. No clock is trusted.
`lease-confirmed-epoch` stays as a second guard, since the last resort can fork if most voters lose their memory and the store is set back too ([627](627-a-timeline-that-nothing-remembered.md)).

**What a review and the simulator found in the prototype.** Its Paxos was right. What lay around it was not:

|flaw|fix|
|---|---|
|A node that found itself set back to a snapshot kept its votes, though it might have forgotten a promise.|It takes a new `vote_id`.|
|A vote file that was put back, or that could be neither replaced nor removed, was believed. A kill could tear the file.|The file is renamed into place, and is numbered a second time, like a lane's commits.|
|Another cluster's controller could erase the vote of a node that had no map.|Such a node does not answer.|
|A voter was asked once, and a node drops its answer if 16 KiB are unsent. The map could stand still for good.|It is asked again after 0.1 s, and then at doubling intervals.|
|A controller that was outbid waited up to a second, and rivals waited a fixed time whatever the round trip.|The author tries again at once. Others wait a random time that doubles.|
|Votes were not relayed, so a controller had to reach a quorum directly.|The peer that relays a node's heartbeats relays its votes.|
|An operator's word that nodes had stopped made a quorum for any change: also if the request was then refused, and also for nodes that were heard again.|It counts only for a plan that accepts the loss, and never for a node that is heard, or that its peers reach.|
|A change that a dying controller left with the voters waited for the next change. A restore could have begun days later, with some failover.|Heartbeats say that a vote is open. After a second, a controller finishes it or makes an empty version.|
|A request was answered from the latest plan. So `accept-loss` once reported success when another controller's change had won. And to cancel a drain that was still only with the voters was "done" at once, and the drain then began.|A request succeeds only when a version that carries it is stored, even an empty one.|
|A restarted node with no lanes ignored its saved map. One seed of 4,000 forked, when such a spare alone knew the latest version, and was counted in the last resort.|It takes that map up when it is asked to vote on an older version.|
|A read of the store began during each vote, and the swap waited behind it.|Reads pause for up to 10 ms.|

A change that has won cannot be taken back, as a failed swap could. So requests are now refused while trial writes to the store fail. One that won just before that showed is answered as uncertain, and takes effect when the store is mended.
The same can still happen to a change whose controller died, if only nodes that are then away had accepted it.

**What else went.** The roll call, since a controller on the lesser side cannot write it. The rules for stripes that had k places and no quorum for a lease, since k > m leaves none ([414](414-layers-that-kept-idle-hosts-from-a-narrow-stripe.md)).
I meant to delete [589](589-a-node-that-a-merge-lists-again.md) too. But a controller may admit a dropped id again if its heartbeats have never shown a map, so peers must still be able to say that they have forgotten it.

**Failover.** Eight nodes at 4+2 ran on four cores of a busy machine, over loopback, in release builds. Every node was a voter. The figure is the time from a kill to the first write of one of that node's keys, in milliseconds.
The builds alternated, six runs each, with 54 kills in all. Each cell has the median, the range of the runs' medians, and the worst kill. The vote was measured soon after 8a4dd59a, before the later fixes to standstills.

||0.1.0|with the vote|
|---|---|---|
|One controller, with a directory|19 (18 to 24), worst 51|19 (14 to 24), worst 79|
|Three controllers, with etcd|24 (20 to 30), worst 50|23 (16 to 30), worst 60|
|The same, and the last version's author is killed too|101 (90 to 110), worst 127|100 (86 to 102), worst 138|

The differences are within the noise. The vote does add one round trip to a failover, or two if the author has died, which loopback hides.

**Tests.** `controller/tests/scripts/voting.rs` plays each race by holding and losing proposals, and plants away `finish-accepted`, `ask-for-promises` and `keep-promise`. Every script of the controller fails if the map forks.
Over thirty scripts went with the merge: each had forged two timelines by hand. `state_dir/tests/votes.rs` puts old votes back.
