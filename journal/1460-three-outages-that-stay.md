# 1460 Three outages that stay

Subject: protocol. Kind: bug. State: open.

A takeover in a full tmpfs, slots that switch in a disaster, and a burst that is taken for silence were each looked at again, and none is fixed.

## A takeover with no room

A restarted owner has a large unsaved write, and no holder has room to keep or retract it ([204](204-a-full-tmpfs-cost-lanes.md)).
If k holders lack that write, the owner need not retract it in order to serve reads. It could treat the write as unsaved, and let reads look back past it.

We built that as a trial: the owner began to serve when its retraction failed, marked every key as changed, and let reads look back past that mark. The key was still not served, and the trial was dropped.
By reading, the reason is that a large look back undoes the write in the lane's own files, and so needs as much room in the undo file. A fix needs a second kind of look back, in private copies of any number of pages, outside the node's ledger. It must also keep the stable mark from rising between a write and an earlier process's retraction of it.

**Test.** `known_bug_a_takeover_waits_while_no_holder_has_room_to_keep_or_retract_its_cut`.

## Slots that switch in a disaster

The survivors cannot tell whether the switch has won among the missing voters ([1121](1121-seeds-of-the-last-sweeps.md)). These were worked out on paper:

|option|why not|
|---|---|
|A sealed source serves reads under its lease, and the targets wait until that is revoked.|The same disaster just after the switch then keeps the targets out. Some moment must belong to neither side.|
|A sealed source also takes a lease from m+1 holders of every target.|It is safe, and helps if those survive. But leases then span stripes, which nothing in the protocol does today.|
|Survivors with exactly half of the votes prove that the switch has not won, by promising to refuse it.|It helps only at exactly half. Such a promise is a new kind of vote, which must outlast a restart.|

The second is the one to build.

**Test.** `known_bug_slots_that_are_switching_cannot_be_read_while_half_of_the_votes_are_lost`.

## A burst that is taken for silence

The test pauses a node for 0.7 s, and the load that would explain that is only in heartbeats which have not arrived. A host that loses its power gives the controller and every peer the same inputs for those 0.7 s, and its failover is promised sooner.
So no rule of the detector can pass both. The node would have to limit its clients' output before the queue forms, with no knowledge yet of its link's rate. The replacement spends no protection.

**Test.** `known_bug_a_queue_that_forms_at_once_is_taken_for_silence`.
