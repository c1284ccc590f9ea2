# 2127 A closed source asks its targets

Subject: protocol. State: current.

Slots that stay closed in a reshape can be read once m+1 holders of their target say that they have not heard of the switch.

**The problem.** If half of the votes are lost while a batch is closed, nobody can tell whether the switch has won. Its keys got `TRYAGAIN`, though their owner lived and had a lease ([1460](1460-three-outages-that-stay.md)).

**The plan was [1607](1607-three-bugs-that-lose-nothing-and-stay.md)'s switch in two versions,** which a review had called exact. Sealed sources serve reads under their own leases, and targets take no write until those are revoked. Working it out showed that it only moves the outage.

An owner and m more holders of a source may be cut off just as the switch wins. They see what the survivors of a disaster see: a closed stripe, a lease, and no quorum. If they may serve reads, the rest of the cluster may not write those slots. So no design has both, and one must choose.

||two versions|asking the targets|
|---|---|---|
|Half of the votes are lost while closed.|Reads go on.|Reads go on, unless the target has at most m holders left.|
|m+1 holders of a source are cut off or die just after the switch.|A whole target refuses writes. If they died, it does so until an operator vouches for that, though nothing is lost.|Writes go on, as before.|
|An ordinary switch.|Writes wait for one more exchange, and the map takes one more version.|Nothing changes.|
|What it adds.|A record of former holders in the map, proofs that they have ended, and a new case for `accept-loss`, `status` and restores.|Two messages.|

Three hosts fail far more often than half of a cluster, and `a_cache_does_not_outlast_a_switch_that_its_node_has_missed` already requires the write in the second row. In the case that is left, the keys could not be read either if the switch had won. So the second design was built, and the first only on paper.

**The rule.** A target acknowledges no write until k of its holders are in the epoch of the switch. m+1 holders that lack it, asked after a read arrived, therefore prove that the source was current then. 1460 thought of that as a lease across stripes. One round for each batch of reads needs no clock and no state at the holders, and costs nothing until a batch has been closed for 0.1 s.

**What needed care.**

- **Expiry.** A source denies a read that would remove an expired key. A target's lease and floor need only m+1 holders, so it could have shown an expiry while m+1 others vouched for the source. It now keeps no floor until k holders have the switch. Nodes of 0.3.0 lack that rule, so all this waits for cluster version 4.
- **An owner that missed the batch.** The owner of a target lane with no keys may first hear of its lane in the switch. It took that epoch for confirmed, as in a new cluster, and could have saved a write with only its parities. It now takes the target's first epoch for the confirmed one.
- **Caches.** No lease ends at a switch ([1961](1961-a-cache-outlasted-a-switch.md)), so each read of a closed lane is followed by a drop of the clients' caches.
- **Watches and scans** still wait, since a watch would be lost and a scan spans several targets.

**Tests.** `slots_that_are_switching_can_be_read_while_half_of_the_votes_are_lost`, `a_closed_source_shows_no_expiry` and `a_value_from_a_closed_source_does_not_stay_cached`. `a_source_that_has_missed_the_switch_answers_no_read` and `a_target_shows_no_expiry_while_a_source_may_answer_reads` also plant the bug, and get the wrong answer.
