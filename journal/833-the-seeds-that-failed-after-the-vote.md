# 833 The seeds that failed after the vote

Subject: testing. Kind: bug. State: current.

Of the seeds that 712 left open, most were faults of the product and are fixed; two more were left for a separate judgement.

A seed stops showing its fault at the next change to the code, so each fix has a script, which fails without it.

|seeds|cause|fix|test|
|---|---|---|---|
|7004984|A restarted heir had no map.|[831](831-nodes-that-wait-are-shown-the-map.md)||
|7704951, 8501103, and the fresh 9100060|The operator said truly that a process had stopped. Its successor ran on the same directory, and called milliseconds after the loss was accepted.|A request that gives lanes up on that word waits 2 s, if the node has a state directory. A node dials every 0.2 s.|`no_lane_is_given_up_whose_node_was_started_just_before_the_request`|
|7101831, and probably 7003114 and 7604001|The map stood still in an epoch that k holders never confirmed. The owner's parities ran, so it did not count as stalled. A read of an expired key therefore wrote a deletion that could never be saved, and nothing retracted it.|An owner whose saving has been suspended for three ticks is stalled. It then reads at a floor, and retracts, as beside a dead parity.|`an_expired_key_is_read_though_the_map_stands_in_an_epoch_that_is_never_confirmed`|
|7100981, 7601645|The map called a living holder dead, and no quorum could take that back. Owners refused their keys at once, without waiting for its grant.|A standstill lists the members that are back, as well as those that are away. Every answer still needs its lease.|`a_holder_that_was_taken_for_dead_grants_leases_while_the_map_stands`|
|The fresh 9100896|An owner that the map called silent was back, but was told of no standstill. It did not know that its holders had died, so nothing named its refused keys.|Such an owner is told.|`an_owner_that_is_back_in_a_standstill_is_told_which_holders_are_away`|
|7103141|The store was set to an abandoned version.|[832](832-timelines-that-the-vote-cannot-settle.md)||

[712](712-the-simulator-attacks-the-vote.md) had tried the wait of the second row in the simulator's operator, and rightly dropped it. It belongs in the product. A node that takes longer than that to call, as behind a partition, is still given up on the operator's word.

## The last two

[922](922-two-seeds-judged.md) has the verdicts on these. Neither loses a key or gives a wrong value. Each is about one seed in 10,000 to 25,000.

**8100795, and probably 7204269.** The version that marked an heir whole won its vote and was stored. The store was set back before any node had it, and more nodes died.
By that version k places are at hand, and the oracle judges by it. By the only version that any process has, over m have failed and no quorum is left. The surviving voters have accepted the change, but a minority cannot show that it won.
So the status asks for the missing nodes or for `accept-loss`, which is the only way on, and would give nothing up. The oracle calls that advice false.

The product could pass by moving a place's vote to a finished heir one version before the heir is whole. That costs a version in every rebuild, and does not cover the end of a move.
The other way is to count a rebuild as over only once some node has the version that says so, as the promises count it by `status`.

**8501135.** A firewall rejected for 0.2 s, and the same links then dropped every packet for 9 s. The last word on those ports was that they were closed, so a controller on the lesser side called their keys refused.
A process that ends on a machine that is then switched off looks the same, and its slots must be named. The oracle already allows this when the rejection was between the controller and the node. Here it was between two nodes.
