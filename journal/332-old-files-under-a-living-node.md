# 332 Old files under a living node

Subject: files. Kind: bug. State: current.

Headers are compared at each tick and commit, and a process believes only its own copy of the checksums.

**How it showed.** In the simulator, a lane's old files were copied back in place while its owner was paused, or running. It served the old values.

**Cause.** The files are the lane's memory, and only a start counted their commits ([218](218-old-lane-files-were-believed.md)). The next tick even took the old header for damage, and mended it ([211](211-a-flip-in-a-logs-header.md)).

**Fix.** At each tick, and before anything else after a pause, the node compares each header with what it has committed. One with a lower count and another commit word is old, since a flip changes only one of the two. The node then gives up its lanes, which is one failure.

That left two holes. A running node served the old values until its next tick, and a write in that time covered the old header up. And old pages and checksums that came without their log were never found,
under an owner or under a parity, from which an heir then decoded them.

**Second fix.** A process keeps each lane's checksums in its own memory, believes only those, and writes them through to the file (`stripe/src/pages/checksum_plane.rs`). An old page then fails like a damaged one, whatever came with it, and is decoded again.

- A checksum that differs in the file is stored again, and counts as damage. So the next process does not believe the old page either. A parity that finds one is scrubbed at full speed.
- Each store of the commit word first looks for an old header, and remembers it for the tick.
- With `--no-verify-reads`, a read compares only the checksum that changed last. If that differs, reads are verified until the lane has been checked.

A count of commits in the file of checksums was rejected. It takes no memory, but misses a copy that is partial, or still under way.

**Cost.** With a state directory, 4 bytes more for each page of 1,024, which is 0.4% of the lanes, or 0.006x at 6+2. The ledger counts it. `--memory` has the room: it sets 1/256 aside for checksums, and also counts their files.
Each change stores its checksums twice, and there are a few more loads for each commit and each unverified read. A start copies the checksums.

**Third fix.** With `--no-verify-reads`, the checksum that changed last may be the same in the copy, if that write undid another. The old pages were then served as flipped bits are, until the file was next compared.
A count in that file would find such a copy, but not one of the pages alone, or of some of them. An old page differs from the right one only in its own bytes, so no read can be sure without hashing them, which is what the flag turns off.
So a node with a state directory now ignores the flag, and says so in its log. That costs such a node [what verified reads cost](370-what-the-fixes-cost.md), and `server` usually has one.
The choice is made where the flags are read. The simulator and the pinned counts can still combine the two, so the simulator's test of this gave way to two with real processes, which read the old value before the fix:
`old_pages_under_a_living_node_give_no_old_value_even_with_no_verify_reads` and `old_pages_and_checksums_give_no_old_value_even_with_no_verify_reads`.

Three more holes were closed later: a copy [in the middle of a read](505-a-page-that-changed-during-a-read.md), a restart [during the hurried scrub](506-a-restart-ended-a-hurried-scrub.md), and [the deltas of an old log](645-a-delta-of-an-old-log.md).

**Tests.** `old_files_that_are_put_back_under_a_paused_node_give_no_old_value`, `old_files_that_are_put_back_under_a_running_node_are_found_at_its_next_tick`, `old_files_under_a_running_owner_give_no_old_value_before_its_next_tick`,
`old_pages_and_checksums_that_are_put_under_a_living_node_without_their_log_give_no_old_value`, `old_pages_and_checksums_under_a_parity_give_an_heir_no_old_value`, `a_large_parity_that_finds_old_checksums_in_its_file_is_scrubbed_at_full_speed`, `a_commit_does_not_cover_up_an_old_header`.
