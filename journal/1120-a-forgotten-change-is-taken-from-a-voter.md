# 1120 A forgotten change is taken from a voter

Subject: map. Kind: bug. State: open.

A controller with no quorum stores the change that led to its recorded version, if any voter still has it, which leaves the known issue only to a controller with no such record.

**The problem.** Seeds 50003312 and 50028054, like 8100795 in [922](922-two-seeds-judged.md). The end of a move or a rebuild passes a vote on. The store takes that version, the only controller dies before it tells a node, and the store is set back.
With the former holder and m others dead, the survivors are a majority of the forgotten version, and not of the stored one. Keys were refused until `accept-loss`, though none was lost.

**The design.** Three things were already true: a controller records the latest version outside the store, no two changes lead to one version, and a voter keeps the change that it accepted.
So a controller that lacks only votes, and whose record is ahead of its map, asks the voters with open votes for their changes. One that leads to the recorded version has won, and is stored with no new vote.

It asks for a promise of the lowest ballot. A voter that has promised a higher one names that, and is asked for the same again. So the question outbids nobody, and needs no new message.

|option|verdict|
|---|---|
|Let the new holder vote during a move.|At 3+2 that is six voters. Three survivors with the new holder and three with the old one must each be a quorum at some moment, and they share nobody.|
|Say `protected` only once m+1 hosts have the version.|It moves the limit, and helps no key (922).|
|Record the whole change with the version.|It needs a new format of the members file, and gains only if every voter that accepted is dead, which is beyond the code.|
|**Ask the voters.**|Built.|

**What is left.** A controller that dies between the store's write and its answer has no record, and nor has one whose file is lost. The survivors then cannot tell a change that won from one that a minority accepted.
That stays a known issue, and a seed can still meet it. The oracle does not excuse it.

**Tests.** `m_more_nodes_may_die_after_the_store_forgets_the_end_of_a_rebuild` is the old known bug's history, and now also asserts that no node has the version. Two more play a move, and a change that won in a later ballot. The two `known_bug_` scripts now play the cases with no record.
