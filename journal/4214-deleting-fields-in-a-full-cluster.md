# 4214 A long script could not delete fields in a full cluster

Subject: memory. Kind: bug. State: current.

**Found by** scripts8-11. One `HDEL` in each of 3,000 hashes of 2 KB got `OOM`.

**Cause.** Any change to a packed collection is logged as a change of the whole key, so the journal held all 6 MB.

**Fix.** If a script has freed memory, each packed hash, set or sorted set that it has changed is compared with the snapshot's. One that has only lost members goes in the journal as their names. To log those names instead would have slowed every packed write in a reshape.

**Cost.** Such a script reads each of those collections once more. A packed list is still copied whole.

**Test.** `a_long_script_that_only_deletes_fields_needs_little_room`.
