# 4222 A neighbour starved a script

Subject: clients. Kind: bug. State: current.

**Found by** scripts9-1 and scripts9-2, as new with [4206](4206-nothing-waits-for-a-snapshot.md). Beside 80 writes of 200 KB a second in another slot, a script of 0.5 s never ended. An endless one was never stopped for time, since no try lasted long enough.

**Cause.** Each try got the same snapshot, which the neighbour filled again. I had judged that too rare to matter.

**Fix.**

- A snapshot that is a quarter full gives up the inside of other slots' long writes, and keeps one bit for each 4 KiB. A script hardly ever reads those bytes. If it asks for one, the snapshot ends.
- A script that has lost a snapshot gets a *firm* one on its next try. Other slots' writes wait once that is full. So the second try ends, or is stopped as endless.

**Cost.** Short writes that fill two snapshots in a row wait for the script, as in 0.4.0. That wait now ends with the script's lock, and no journal can be in it. With bounded memory, one of the two has to give way.

**Tests.** `long_values_of_other_slots_neither_wait_for_a_script_nor_start_it_again`, `a_full_snapshot_starts_its_script_again_and_holds_up_writes_only_on_the_second_try` and `a_snapshot_ends_rather_than_show_bytes_that_it_has_given_up`.
