# 5000 A recording is copied again

Subject: failures. Kind: bug. State: open.

When a recorder has been away for 3 s, what it had recorded is copied from its twin to another node.

**Found by** the list of known bugs (k17), from [2550](2550-recorders-for-a-lost-zone.md). In a zone's outage, two recorders and one holder failed, seconds apart. With one stripe on real processes, 750 of 3,000 saved keys were then refused for good, in two runs of two. None is now.

**Cause.** A new pair recorded only the later writes. The earlier ones stayed on one host for the rest of the outage.

|option|verdict|
|---|---|
|Give up recording, and rebuild the stripe's absent places in the living zones.|It needs no new code in the nodes. But the stripe then never outlasts a second zone, it needs a free host in each zone and 1.5 times the data there, and a halted stripe cannot be rebuilt.|
|Have the new recorder take the old changes in while it runs.|One layer less. But the source changes under the copy, which needs a fill of its own.|
|Drop the absent copy, and then make another.|Nobody can tell a host that is away from one that is gone, so a suspicion would spend protection.|
|**Copy the frozen layer, and drop absent copies only once the others are enough.**|Built. An empty recorder takes the layer in by the messages of a return, and keeps its seams and tails. No message between nodes and no file changes.|

**The rule** is that the copies at hand must be in two racks, and keep [the map's rule](4301-n-hosts-take-n-places.md), by themselves. So one more is made until they do. A free host makes a pair again. With none, the copies go to m+1 hosts that have places ([5001](5001-wide-recordings.md)), so protection comes back even if the dead host is not replaced.

A recorder that returns to the highest layer still goes on with it, and the new copies are dropped. So a long pause adds no layer. `status` warns while a recording has only one copy on a node that is up.

## Wrong guesses

- A copy was named by the version that began it, if no other pages were. But recorders that resume in that version have it for their incarnation, and got the copy's replies. The copy never ended.
- Each recording was judged beside the others as the map listed them, with their absent copies. Two places then settled on the same two hosts, one of which had a place. The simulator's new check found that in its first seed.
- A node that ran out of room paused its copy, and the controllers waited for it for good. They now give the copy to another.

## What it cannot do

- **A holder that fails in the outage still counts until the zone is back.** The stripe then has under k places, and the missing bytes are in no living zone. That is so under `wait` too. In a small cluster any three hosts of two zones hold some stripe together, so there this fix saves most stripes and not all. With nine hosts and three stripes, the same three failures took one stripe in nine runs of ten. Only `rebuild` repairs such failures, and `known_bug_holders_that_fail_one_by_one_in_an_outage_are_not_rebuilt` shows them.
  A cure needs a fifth place in the living zones. The stand-ins' memory would pay for it, if a whole stand-in could be decoded from and a parity had one. That changes the proofs of leases, witnesses and votes, and was not tried.
- A copy needs a version of the map. A zone and two more hosts of nine leave no quorum.
- Nothing can check a recorder's pages, so damage in the source passes into its copies. So [the originals stay](5011-originals-outlast-copies.md).

## Cost

It needs cluster version 5. A node makes one copy at a time, outside the limit on repairs. It is given one only if that leaves a sixteenth of its room free, so a cluster that `record-all` has filled needs a new host.
A copy that replaces a lost one adds no memory. Two that replace one add half of that recording, in a stripe that takes no more writes. A plan clones a stripe for each of its recordings that has ended.


Nine nodes had 400 MB of data. In an outage, six had spent their budget at 4+2, and took 848 MB of the 969 that the exact bound allowed. One was destroyed and not replaced. The copies added 16 MB, and the five that were left took 745 MB of 851. That is one run.
Such small nodes are far over 1.7 times their data, as they are in calm (1.98), since the promise begins at 600 MB for each (k111). `status` blamed that on uneven slots in an outage, and no longer does.

**Tests.** `a_copy_of_a_recording_that_is_killed_at_any_store_is_unfinished_or_as_good_as_its_source`, `a_copy_whose_node_runs_out_of_room_is_made_elsewhere`, `recorders_that_fail_one_after_another_leave_the_protection_whole`, `recorders_that_fail_and_are_not_replaced_leave_the_protection_whole`, `a_halted_stripes_recordings_are_copied_too`, `a_copy_of_a_recording_outlasts_restarts_and_pauses` and `a_long_pause_of_a_recorder_adds_no_layer`.
One of the simulator's outages in six now destroys up to four hosts, 8 s apart. After each it tries every set of m hosts against the copies that it knows to be intact.
