# 257 Dead data goes in time

**How it showed.** Memory stayed over 1.7x for far longer than the promised 20 s: 1.8x after a few large keys had expired, 3.06x after half of all keys had while
one client read, and 2.4x after deletes in a slow rebuild. Plain overwrites in such a rebuild reached 1.76x.

**Cause.** No schedule looked at the bytes that were dead. The expiry scan sped up by the share of keys. Any client held maintenance to a quarter of the time.
And an heir is not compacted until it is whole, while its parities are as long as it is.

**Fix.**

- An expired key earns the scan samples by its size, with its large collection.
- A node that has had dead data left over for a second gives maintenance a slice in every turn: all its idle time, and half if it is saturated.
- A node whose unfinished lanes have more dead data than the ledger can afford rebuilds them two at a time, past `repair-rate` (`hurry.rs`). It counts their holes,
  and [samples their keys](335-a-sample-of-the-oldest-keys.md) for those that have expired. Compacting an heir as it stands would decode most of it anyway, one round trip at a time.

**What is left.** Each dead key costs its owner a few microseconds, and its parities a delta. So no schedule
makes 20 s hold for every size: when half of 6 GB of 100 B values expire at one moment, 25 million keys take a minute or more. And the scan samples, so a dozen large keys among very many small ones can still wait for a whole pass of 102 s:
`known_bug_a_lone_huge_key_that_expires_waits_for_a_whole_pass`. A pass of 10 s would find them, but would have every node read all its keys that often.
Both break the promise, which keeps its 20 s. The first has no test, since it takes gigabytes.

**Cost.** While a node catches up, a request can wait 0.4 ms for a slice, and a saturated node serves half as many. `repair-rate` is no longer a strict limit.

**Tests.** `a_few_large_keys_that_expire_among_many_small_ones_go_within_twenty_seconds`, `dead_data_that_stays_for_a_second_gets_all_idle_time_and_half_of_a_saturated_node`,
`keys_that_are_deleted_in_a_slow_rebuild_leave_real_memory`, `keys_that_expire_in_a_slow_rebuild_leave_real_memory`. The last two divide the processes' memory by the bytes that the test wrote.
