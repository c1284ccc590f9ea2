# 1552 A long string that had expired before it was written

Subject: code. State: current.

A long string gets its expiry after its bytes, so an expiry that has passed no longer makes the write panic.

**Who found it.** A reader of the code (a model) suspected that `RESTORE` with a very short time to live could panic where a floor puts the lane's time ahead of the clock.

**How it showed.** Only in a test with stopped clocks. A lone `RESTORE` is sound for every type, small or large. But a transaction's first 16 long strings are written in slices, and the next is written in place, which panicked if it had expired by the lane's time. On real processes, four such transactions on a loaded machine were rolled back for their 25 ms.

**Cause.** `put_long_string` created the key with its expiry, and then looked it up again to add the bytes. That look-up removed it.

**The fix.** The expiry is set last, as it already was for collections.

**Tests.** `a_transaction_may_restore_many_long_strings_that_expire_at_once`. `a_value_that_its_lane_takes_for_expired_is_restored_as_gone` covers the paths that were sound.

**Cost.** One more look-up for such a string.
