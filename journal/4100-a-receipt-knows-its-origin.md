# 4100 A receipt knows its origin

Subject: clients. State: current.

A receipt keeps its hash slot and a hash of its user in bytes that its reply leaves free, so it follows its keys and costs only its own user.

## The problem

A slot of the table said nothing of where its request came from. So a reshape copied it to every target (tickets8-2), a note came back in a merge (stress8-1, tickets8-4), one ticket got two slots (tickets8-8), and a full table could not tell one user from another (rights8-5).
A slot has 48 bytes, all in use, and a node of 0.4.0 may inherit the lane at any moment of an upgrade.

## Where to keep it

The options were judged by reading. Only the last was built.

|option|verdict|
|---|---|
|A wider slot, in lane format 5.|Every table would need a migration, and nothing would be mended before the cluster's version is raised.|
|Bits of the client's hash.|The same ticket would have two ids across the upgrade, and so could run twice.|
|The spare bits of `role`.|0.4.0 compares that byte whole.|
|A table of users in the node's private memory.|An insertion for every request, and an heir would know nothing.|
|**The last three bytes of the inline reply, where the reply leaves them free.**|Chosen. 0.4.0 ignores them, and writes zeros, which mean unknown. The golden lane is unchanged.|

A reply of 20 to 22 bytes leaves no room for the hash slot, and is copied everywhere as before. The user always has room: a reply of 22 bytes goes to a block, unless the user is `default`, whose hash is 0. Two other users have the same hash one time in 255, and then count as one.

## Marks

A client's `oldest` and `fence` hold for all of a lane's slots, and are in the slot of its latest receipt. Sending only the *replies* to their own targets does not help a table of 90,000 clients that each wrote once. So a bit says that the lane has seen the client in one hash slot only, and its marks then follow that slot.
A request that is told `SUPERSEDED` in another slot clears the bit, since that answer promises that no try will run. A node of 0.4.0 could change the marks and keep the bit, so it is set only from cluster version 5.

## Notes

A note outranks the floors, but a floor is all that covers a forgotten fence. The first idea was to free a note when a fence passes it, but a client's notes cannot be listed. So the rule is the other way round: **a note counts only while the lane has its client's latest slot**, and that slot is kept while the client's latest or oldest request has a note.
A note with no hash slot is not copied at all. Its request then gets `UNCERTAIN forgotten`, and takes a new number.

## Users

A floor for each user would need stored state that 0.4.0 ignores, which is unsafe. But a receipt is answered for as long as it exists, even under the floor. So a young receipt is no longer freed only because the floor has passed it, and in a full bucket a user takes only its own slots, or those of a user that has more.
That left others' *new* tickets at the mercy of the common floor, so from cluster version 5 [each user has a floor](4127-each-user-has-a-floor.md) after all.

## A wrong guess

Rounding a pinned receipt's time up to the second looked harmless. It made pinned replies younger than later ones, and `the_oldest_long_replies_make_room_for_new_ones` failed. The time is rounded down, and replies are kept a second longer.

`clients_that_break_every_rule_damage_no_lane` sends any ticket to any slot, through splits, merges, full tables and compaction, and checks each lane's structure and keys.
