# 342 Unfinished files were never pruned

Subject: backups. Kind: bug. State: current.

No listing showed them.

**How it showed.** By reading: a node that is killed while it writes to a backup's directory leaves a file `NAME#1`, with keys in the clear, beyond any retention.

**Cause.** The library lists no such file, and pruning goes by listings.

**Fix.** Pruning removes them from the folders of checkpoints that are garbage, and from the logs of former members. A put that is still under way there fails, and is made again.

**Cost.** One more listing of each such folder. A manifest's file, which has no keys, still stays.

**Test.** `the_file_of_a_put_that_was_cut_short_is_removed_and_no_object_with_it`.
