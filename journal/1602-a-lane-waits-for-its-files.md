# 1602 A lane waits for its files

Subject: files. Kind: bug. State: current.

A new lane whose files cannot be made for a shortage takes no message until they can, so a full tmpfs never makes a restart a failure.

**Found by** a reader who listed every promise (a model), as Z9. [1554](1554-nine-more-contradictions.md) had answered it with an exception in the promises.

**What was true.** The exception said that a lane can spill out of a full tmpfs. Since [204](204-a-full-tmpfs-cost-lanes.md), no change begins without its room. We went through the ways in which a lane can still be outside its files:

|the lane|verdict|
|---|---|
|had no room for its header|It is empty and takes no message. `status` warns of it, but a restart loses nothing.|
|changed without asking for room|That would be a bug. The simulator now fails at once if a lane that has content is outside its files in a full tmpfs. Before, that took a restart to show. 800 seeds with several times the usual share of such faults found none.|
|lost its files to somebody who removed them|That is a lost state directory, which counts as a failure.|
|**found no inode, no descriptor or no room for its count of commits**|It lived in private memory and took writes ([413](413-a-lane-whose-files-could-not-be-made.md)). This was the real breach.|

**Fix.** Such a lane is now treated like the first row. It stays empty, and each tick tries to make its files. A tmpfs with too few inodes for one lane also reports no free space, so that the controller gives lanes to other nodes.

To hand such lanes over at a planned stop was not built. A crash is a restart too, and only prevention covers that.

**Cost.** An heir that waits for files serves nothing, where it used to serve with a warning. That joins the known issue of failovers in a full tmpfs. A node with no inode left refuses growth with `OOM`.

**Tests.** `lanes_that_a_node_gets_while_its_tmpfs_has_no_inode_left_survive_its_restart`, `a_new_lane_awaits_its_files_until_its_tmpfs_has_inodes_again`.
