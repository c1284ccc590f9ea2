# 257 Dead data goes in time

Subject: memory. Kind: bug. State: current.

Expiry, compaction and rebuilds now hurry by the bytes that are dead.

**How it showed.** Memory stayed over 1.7x for far longer than the promised 20 s: 1.8x after a few large keys had expired, 3.06x after half of all keys had while
one client read, and 2.4x after deletes in a slow rebuild. Plain overwrites in such a rebuild reached 1.76x.

**Cause.** No schedule looked at the bytes that were dead. The expiry scan sped up by the share of keys. Any client held maintenance to a quarter of the time.
And an heir is not compacted until it is whole, while its parities are as long as it is.

**Fix.**

- An expired key earns the scan samples by its size, with its large collection.
- A node that has had dead data left over for a second gives maintenance a slice in every turn: all its idle time, and half if it is saturated.
- A node whose unfinished lanes have more dead data than the ledger can afford rebuilds them two at a time, past `repair-rate` (`hurry.rs`). It counts their holes,
  and [samples their keys](335-a-sample-of-the-oldest-keys.md) for those that have expired. Compacting an heir as it stands would decode most of it anyway, one round trip at a time.

**What is left.** [451](451-bulky-keys.md) finds a few huge keys in time. [452](452-millions-of-keys-that-expire-at-once.md) is about millions that expire at once.

**Cost.** While a node catches up, a request can wait 0.4 ms for a slice, and a saturated node serves half as many. `repair-rate` is no longer a strict limit.

**Tests.** `a_few_large_keys_that_expire_among_many_small_ones_go_within_twenty_seconds`, `dead_data_that_stays_for_a_second_gets_all_idle_time_and_half_of_a_saturated_node`,
`keys_that_are_deleted_in_a_slow_rebuild_leave_real_memory`, `keys_that_expire_in_a_slow_rebuild_leave_real_memory`. The last two divide the processes' memory by the bytes that the test wrote.
