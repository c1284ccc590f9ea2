# 712 The simulator attacks the vote

Subject: testing. State: current.

Seeds now aim faults at each vote, a fork of the map fails the run, and the oracles have lost their allowances for merges.

## The problem

While the store keeps its memory, its compare-and-swap hides any flaw of the vote. A random set-back seldom falls in the few milliseconds in which only the voters know of a change.
The old scenario for forks cut the controller off *before* the change. With a vote, that only prevents the change.

## The faults

The nemesis sees each proposal before any voter does. In two seeds of five it strikes up to five votes in a storm:

- proposals or answers are lost, or are up to 2.5 s late;
- the proposer is paused, or dies once only some voters have its change;
- voters end as they vote, also between two stores, and come back as they were, empty, on an old directory or on an old vote;
- every controller is given a change of its own;
- the next map reaches only a few nodes, and the store and all controllers forget it.

Two more patterns need no proposal: a duel, and a split in which the store is set back as a node crosses over. The pattern for outages already takes out a rack, which now has voters.

|planted bug|caught by, of aimed seeds|
|---|---|
|`ask-for-promises`, `finish-accepted`|4 of 4 each|
|`keep-promise`|4 of 6|
|`save-vote`|4 of 14|
|`hear-majority`|3 of 12|

The rare paths `ballot-outbid`, `unfinished-change-taken-up` and `last-resort-quorum` must all be reached.

## The oracle of forks

The prototype compared each stored map with the newest one. But its oracle went back to the store's map whenever no *running* process had a later one, so a fork past votes alone went unseen.
`checks/timeline.rs` notes who has voted for each version or received it. A rival map fails the run, unless the simulator itself has destroyed the memory of every one of those nodes. That is the one case which the promises leave out.
It also fails a version that is stored with two contents, and a map that a node has but the store never had.

## What the oracles no longer allow

|allowance|now|
|---|---|
|Places on which two timelines differed counted as failed, also while a set-back store was only written forward again.|Only after versions that nothing remembers.|
|After any set-back of the store, a holder could be found too old, or a node be turned away.|Likewise.|
|A merge could give a living place up.|Every change is judged.|
|A stripe of k ≤ m could refuse everything.|Gone.|
|A calm restarted every dead node if the product's own count found no quorum.|Not after failures that the promises cover, by the simulator's own record.|

The prototype had removed three things. The check that a merge spends no place, and the restart of stray nodes, had nothing left to do. Its removal of `is_all_settled` had left one script with no assertion, which now checks a later failover.

## One allowance that was carried over

A controller cannot tell a rejecting firewall from deaths, nor silence from a loss of power. Release 0.1.0 then wrote a halt, and the check of statuses let it call a lane refused once the stored map routed it as lost, though a cut-off owner might still serve reads.
Such a controller may now have no quorum, and can only announce the halt. Eight scripts failed on the same claim in the same history.

To have `status` say `unknown` there would stop it naming lost slots after real deaths, which is promised. So the allowance now also covers a halt that the controller has announced, under the old release's condition for writing one:
it is of the store's present map, some node of the stripe is cut off from the controller or made suspect by the simulator, and the controller reaches half of the members whose ports are not closed to it.

## What the seeds found

A calm with no quorum is now audited before any node is restarted. That and the new faults found these, within some 25,000 seeds:

- Nodes kept a standstill whose controller had died, so a healthy cluster answered `CLUSTERDOWN` for over 5 s.
- In a standstill, `status` did not name the slots of dead owners whose own stripes were not short.
- In a standstill, `status` called a lane lost whose heir had finished, since no map could say so. A first fix also counted that heir towards the slack, which three seeds then caught.
- A controller whose write-back had failed distrusted its store for as long as the map stood still.
- A restarted spare ignored its saved map, and so let the last resort fork the map after more than m failures.
- A controller behind a firewall advised `accept-loss`, although another had just written a map that refuted it.
- `accept-loss` left a stripe halted if it was told to keep lanes whose nodes had all lost their votes.
- [Empty nodes refused an earlier version](714-empty-nodes-refused-an-earlier-version.md), and the map stood still for good.
- A restarted node was turned away as a duplicate, when its predecessor's relayed heartbeats arrived seconds late. The two must now be heard side by side for 2 s. The old allowance for set-backs would have hidden this.

A wrong guess: an old vote that is put back was first counted as no failure, since the lanes stay. Seeds then demanded a repair with no operator after three such nodes of five. The promises count a spoiled directory as a failure, and so does the simulator now.

One false alarm was the check's own. A lane was lost, reopened and lost again within 110 ms, between two looks at the status. The check now also looks at each new map.

## Still open

These seeds failed at d9d97a4f, or the last two at 741013ef, all after more than m failures. None lost a key or gave a wrong value.

- 7100981 and 7601645 are in the known issues.
- 8100795: the store forgot that an heir was whole, before any node had that map. The older version had no quorum, and `status` advised `accept-loss` though k lanes were at hand.
- 7101831: in a standstill, reads beside an expired key and some unsaved writes got `TRYAGAIN` or no answer for 5 s. The cause is not known, and no script has shown it.
- 7003114 is like it. There the standstill began during a change of the stripe, whose epoch was probably never confirmed.
- 7103141 is in the known issues: the store was set to a version that the cluster had since done without.

At bc615b50, 4 of 9,800 seeds failed, so the simulator does not yet pass 100,000:

- 7004984 gave up a lane that a running node had whole. That loses data, and is in the known issues.
- 7704951 and 8501103 gave up lanes too. The simulator's operator had called a node stopped whose next process was running, but not yet heard. Both pass if the operator first waits 2 s, which was tried and not kept.
- 8501135 called a served lane refused. It has not been traced, nor have 7204269 and 7604001 of 741013ef, whose symptoms are those of 8100795 and 7101831.
