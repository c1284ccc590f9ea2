# 1607 Three bugs that lose nothing, and stay

Subject: protocol. State: open.

The status behind a firewall that rejects had a trial which was not kept, and a broken return and switching slots were only reasoned about.

## A firewall that rejects

A killed process with unread input resets its connections, and its port then refuses. A firewall that rejects with resets gives the controller and every peer the very same packets. So one status must serve for both ([1455](1455-silence-in-a-standstill-is-only-a-doubt.md)).

We built the only one that is true of both: in a standstill, a closed port is only a doubt, and nothing but a successor at the port is proof. It takes two lines, and the known bug's test then passes.
But nine of the 148 tests that we ran with it fail. They require `status` to name the refused slots after nodes with half of the votes are killed. Programs written for 0.2.0 read those in `lost_slots`, and that disaster is far commoner. The summary already says that a firewall would look the same, and `accept-loss` takes no closed port for proof. So the change was dropped.

**Test.** `known_bug_a_controller_behind_a_firewall_that_rejects_calls_served_keys_refused`.

## A return that is broken off

The heir's sealed layer keeps a lane's room, and a new heir needs another ([781](781-an-heir-goes-on-with-its-lane.md)). None of these was built:

|option|why not|
|---|---|
|Begin no return whose failure would leave no room.|Every restart in a full cluster with one spare host would become a rebuild.|
|Let the sealed layer finish its rebuild while nothing is saved, so that its content never changes.|The returning holder may have saved writes before it died, which the layer lacks. A parity would also need a state in which it fills and follows nobody.|
|Charge a sealed layer only for the pages that it has.|It covers a node that crashes again within seconds, but not a rebuild that was nearly done. It is the one to build first.|

**Test.** `known_bug_a_return_that_is_broken_off_can_leave_the_only_spare_no_room`.

## Slots that switch in a disaster

[1460](1460-three-outages-that-stay.md) says that some moment must belong to neither side. That holds for writes only. Until a target saves a write, both sides have the same keys, and both could serve reads.

So a fix exists within the present leases. Sealed sources serve reads. One version then gives the slots to the targets for reads, and has the sources' holders grant no more. A second version opens the targets to writes, once the sources' leases are revoked.
It adds a stage and a vote to every switch, while clients' writes wait, and a mistake in it would give stale reads. The bug needs half of the cluster to fail within the milliseconds of a switch, so it was not built.

**Test.** `known_bug_slots_that_are_switching_cannot_be_read_while_half_of_the_votes_are_lost`.
