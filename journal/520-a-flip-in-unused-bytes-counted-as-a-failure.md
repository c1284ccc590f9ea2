# 520 A flip in unused bytes counted as a failure

Subject: testing. Kind: bug. State: current.

The simulator knows which lane a damaged file costs, if any.

**How it showed.** Seed 1082140 failed with `false status: Bears(StripeId(1), 2)`.

**Cause.** The status was true, and the simulator's record of failures was not. It took any damage to one file for the loss of the whole directory.
This bit had flipped at offset 727 of a log, in a pair of slots that a 2+2 lane never uses. The node came back with every lane, and that one stayed a layer under a slow rebuild.
The same rule also excused too much: a node could have dropped the directory's other lanes, and no check would have objected.

**Fix.** The simulator compares the bytes before and after, and reads the log's layout by itself.

|what changed|what has failed|
|---|---|
|Bytes of a log outside its first 64, its slots in use and their records|nothing|
|The pages or checksums of an empty lane, to other zeros|nothing|
|Anything else of a lane with a readable log|that lane, of that origin|
|A file of any other lane|the directory, as before|

A lane that has not failed must be kept, and counts towards the k that must serve.

**The same for old files.** In seed 6045791 a copy was written over a node's lanes, and changed only one of them. The oracle failed them all, and so took a status that counted on an untouched layer for false.
Now only the lanes whose files changed count as failed, and the node must keep the others. `old_files_fail_the_lanes_that_they_change_and_no_other` tests that.

**Test.** `recovery_drops_the_lane_that_is_called_damaged_and_no_other`.
