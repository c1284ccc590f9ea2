# 4207 Two long scripts of one lane blocked each other

Subject: clients. Kind: bug. State: current.

**Found by** scripts8-3. After the first script's answer, a `GET` in its slot waited 22 s, and a `SET` in a third slot 10 s.

**Cause.** The second script took its snapshot while the first one's journal was being applied. The journal's steps filled the snapshot, and waited for its end. That end waited for the journal.

**Fix.** A lane with a journal gives no snapshot, and [nothing waits for one](4206-nothing-waits-for-a-snapshot.md). The two waits are now 0.5 s and 0.1 s, as with no second script.

**Cost.** A long script that would need no journal of its own waits for the lane's too. If that has stalled, the script runs on its view, and cannot write.

**Test.** `a_long_script_takes_no_snapshot_while_its_lane_has_a_journal`.
