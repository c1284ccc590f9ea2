# 1082 Nodes reopen a reshape's slots by themselves

Subject: protocol. State: current.

If no controller switches a closed batch in time, one of its holders holds the vote on the next version of the map.

## The problem

In 0.1.0 no key needed a controller to stay served. A reshape closes some slots in one version of the map and switches them in another, and they stayed closed if the controllers or their store failed in between.
[980](980-reshape.md) took that for a rare moment. It is not: of 14 kills of the only controller at random times in reshapes of a small data set, 6 found some slots closed.

It is the blocking of a two-phase commit. A sealed owner cannot tell whether the switch has been chosen, and so whether a target has taken writes.

## The designs

Only the last was built.

|design|why not|
|---|---|
|An owner that has yet to seal reopens by itself.|Owners seal within milliseconds, so that covers almost nothing.|
|A sealed source serves reads under a lease from its targets.|Writes still wait.|
|Switch first, and let the targets open when the sources say that they have sealed.|Nothing can be cancelled after that, so a full target or a dead source keeps the slots out for a whole copy. And if both ends restart, only a mark in the lane could tell whether the target had opened.|
|Mirror each write to the target until the switch, and never close.|Each transaction would have to reach the target whole, large values too.|
|**A node proposes.**||

The voters are nodes already, and Paxos lets anybody propose. So the controllers' `Proposer` moved to `crates/cluster`, unchanged, and `node/src/reopening.rs` drives it.
A promise that names an accepted change makes the node finish that change. Otherwise it proposes the cancellation that a controller would have.
The store is then behind the nodes, which controllers already mend.

## What needed care

- **The last resort.** Two changes can both win once most voters have lost their memory, and the store's compare-and-swap decides between them. A node has no store. So it grants its own proposal before it asks anybody, and a last resort, which must hear it, learns of the change.
- **Snapshots.** A node gives no such vote while it waits to learn whether its memory has been set back.
- **Duels.** The holders take turns 0.2 s apart, and each defeat doubles a holder's wait. One that reaches no majority keeps its ballot, and so outbids nobody twice.

## Results

With 32 real nodes on a shared machine, every write of those 14 kills was saved, and none got an error. Three outages took 1.2 to 1.3 s. Three took 2.5 s, because the controller's last change had left other batches closed, and the wait began again.
The winner now goes on at once. In 14 more kills, 9 found slots closed and 6 took two votes. All 600 writes of each were saved within 1.4 to 1.6 s.

Before, the simulator's oracle took any version that a node had and the store lacked for a fork. It now takes the direct successor of a version with closed stripes as stored, so any rival of it is still a fork.

**Tests.** `slots_that_are_switching_need_no_controller`, and `closed_slots_are_reopened_on_one_timeline_whatever_fails_meanwhile`, which also passed 240 further seeds.
