# 450 Collections that stayed trees

Subject: memory. Kind: bug. State: current.

What has shrunk is packed again, and one field's expiry costs the others nothing.

**How it showed.** After [256](256-inventories-in-hashes.md), these still passed 1.7x at 6+2, though each was under 4 KB: an inventory that had once had over 1,024 fields,
one in which a single item expires, and a set or sorted set of over 128 short ids. A set of 200 ids took 1.55 times its size in its lane, where 1.27 is all that 6+2 allows.

**Cause.** A large collection stayed a tree for life. Only plain hashes were packed beyond 128 members. And once any field expired, every field had a byte for its expiry, which also kept its count from being stored short.

**Fix.**

- A collection is packed again once it is within seven eighths of both limits, by the write or the expiry that shrinks it (`table/pack.rs`). The new record is allocated before the trees are freed,
  and with no room the collection stays as it is until its next write. So a removal still cannot fail. A scan that meets the change gets the whole collection, and misses no member.
- Every hash and set is packed up to 1,024 members, and a sorted set up to 512.
- A field with no expiry has no byte for one, unless its value begins with a byte that is zero or no ASCII.
- A tree's leaves store their pairs as packed collections do. An inventory of 1,500 items took 2.05x before that.

With real processes and no compression, the lanes and their parities now take these shares of what clients wrote:

|shape|at 6+2|
|---|---|
|inventories of 20 to 400 ids and counts|1.39x|
|the same, with one item that expires|1.41x|
|inventories that had 1,100 items|1.38x|
|sets of ids of seven digits|1.58x|
|sets of ids of five digits|1.67x|
|sorted sets of ids and scores of four digits|1.42x|
|inventories of 1,500 items|1.63x|
|inventories in which every item expires|2.77x|

**What is left.** Arithmetic rules the last row out (256). `status` warns of that, and of these:

- A large sorted set has each member in two trees. For an id of 7 B and a score of 4 B, its lane takes about three times that: `known_bug_a_sorted_set_of_thousands_of_short_ids_passes_the_promise`.
  With tighter leaves it still does. A second tree that only points into the first would take 8 B a member, where 6+2 leaves 3 B.
- A set has a byte for each member, and a tree about one more. So packed ids of four bytes pass 1.7x unless they compress. In a tree, ids of 7 B take 1.27 to 1.37 times their size in the lane:
  `known_bug_a_set_of_thousands_of_short_ids_passes_the_promise`. Leaves of 128 members made that 1.21 to 1.27, which is still too near, and took a sorted set's deltas over their budget.

**Cost.** The lane format changes. A look-up in a set, or in a hash with expiring fields, scans up to 1,024 members. A change to a sorted set of up to 512, or to such a hash, rebuilds its run, and its delta can be as long.
So fewer of those fit in one request's 25 ms ([490](490-many-names-in-a-packed-set.md)). The write that packs a collection reads all of it.

**Tests.** `a_collection_that_was_once_large_stays_under_the_promise_when_it_has_shrunk`, `an_inventory_that_has_shrunk_by_expiry_stays_under_the_promise`, `an_inventory_in_which_one_item_expires_stays_under_the_promise`,
`sets_and_sorted_sets_of_up_to_4_kb_of_short_ids_stay_under_the_promise`, `inventories_that_are_trees_stay_under_the_promise`, `a_collection_shrinks_in_a_lane_that_has_no_room_to_pack_it`, `no_value_is_taken_for_an_expiry_nor_an_expiry_for_a_value`,
`a_transaction_that_is_rolled_back_across_a_repack_leaves_the_collection_as_it_was`.
The simulator's and torture's fillers have grown, so that they still make trees.
