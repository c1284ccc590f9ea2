# 450 Collections that stayed trees

**How it showed.** After [256](256-inventories-in-hashes.md), these still passed 1.7x at 6+2, though each was under 4 KB: an inventory that had once had over 1,024 fields,
one in which a single item expires, and a set or sorted set of over 128 short ids. A set of 200 ids took 1.55 times its size in its lane, where 1.27 is all that 6+2 allows.

**Cause.** A large collection stayed a tree for life. Only plain hashes were packed beyond 128 members. And once any field expired, every field had a byte for its expiry, which also kept its count from being stored short.

**Fix.**

- A collection is packed again once it is within seven eighths of both limits, by the write or the expiry that shrinks it (`table/pack.rs`). The new record is allocated before the trees are freed,
  and with no room the collection stays as it is until its next write. So a removal still cannot fail. A scan that meets the change gets the whole collection, and misses no member.
- Every hash and set is packed up to 1,024 members, and a sorted set up to 512.
- A field with no expiry has no byte for one, unless its value begins with a byte that is zero or no ASCII.

With real processes and no compression, the lanes and their parities now take these shares of what clients wrote:

|shape|at 6+2|
|---|---|
|inventories of 20 to 400 ids and counts|1.39x|
|the same, with one item that expires|1.41x|
|inventories that had 1,100 items|1.38x|
|sets of ids of seven digits|1.58x|
|sets of ids of five digits|1.67x|
|sorted sets of ids and scores of four digits|1.42x|
|inventories of 1,500 items|2.05x|
|inventories in which every item expires|2.77x|

**What is left.** `status` warns of the last two rows. Arithmetic rules the last one out (256). The one before it is a tree, and is over 4 KB: `known_bug_a_set_of_thousands_of_short_ids_passes_the_promise`.
A packed set has a byte for each member, so ids of four bytes or less pass 1.7x too unless they compress.

**Cost.** The lane format changes. A look-up in a set, or in a hash with expiring fields, scans up to 1,024 members. A change to a sorted set of up to 512, or to such a hash, rebuilds its run, and its delta can be as long.
So fewer of those fit in one request's 25 ms. The write that packs a collection reads all of it.

**Tests.** `a_collection_that_was_once_large_stays_under_the_promise_when_it_has_shrunk`, `an_inventory_that_has_shrunk_by_expiry_stays_under_the_promise`, `an_inventory_in_which_one_item_expires_stays_under_the_promise`,
`sets_and_sorted_sets_of_up_to_4_kb_of_short_ids_stay_under_the_promise`, `a_collection_shrinks_in_a_lane_that_has_no_room_to_pack_it`, `no_value_is_taken_for_an_expiry_nor_an_expiry_for_a_value`.
The simulator's and torture's fillers have grown, so that they still make trees.
