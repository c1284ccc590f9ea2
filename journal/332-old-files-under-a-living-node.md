# 332 Old files under a living node

**How it showed.** In the simulator, a lane's old files were copied back in place while its owner was paused, or running. It served the old values.

**Cause.** The files are the lane's memory, and only a start counted their commits ([218](218-old-lane-files-were-believed.md)). The next tick even took the old header for damage, and mended it ([211](211-a-flip-in-a-logs-header.md)).

**Fix.** At each tick, and before anything else after a pause, the node compares each header with what it has committed. One with a lower count and another commit word is old, since a flip changes only one of the two. The node then gives up its lanes, which is one failure.

**Cost.** Two loads for each lane and tick.

**Still open.** A node that is running serves the old values until its next tick, and a write in that time covers the old header up. Old pages and checksums that come without their log are not found at all.
The lane's digest does change, but so it does if checksums are damaged, which must cost only their pages. To tell the two apart for each read would take a second copy of every checksum.
`known_bug_old_pages_and_checksums_are_served_if_they_are_put_under_a_living_node_without_their_log` shows it.

**Tests.** `old_files_that_are_put_back_under_a_paused_node_give_no_old_value`, `old_files_that_are_put_back_under_a_running_node_are_found_at_its_next_tick`.
