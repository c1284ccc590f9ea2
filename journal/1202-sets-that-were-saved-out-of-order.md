# 1202 Sets that were saved out of order

Subject: backups. Kind: bug. State: current.

A collection that release 0.2.0 saved with members twice is found by an audit, refused by name, reported by `backup verify`, and repaired by a restore.

**Who found it.** A tester of sliced commands (a model), as slices-4.

**How it showed.** A backup held the malformed union of [1200](1200-a-cursor-that-survives-packing.md). In 8 of 21 restores, `verify` and `restore` both succeeded, and the set had 58,497 to 59,983 of its 60,000 members. In one more, no key of the lane could be restored.

**Cause.** A backup is read key by key, with a cursor that is a name's hash. In a tree that is out of order, the search for that hash skips members or goes round. Mending the union leaves all such trees that are already in clusters, state directories and backups.

## The fix

We took the nodes of such a tree to be sound, so that only searches go wrong. That holds only until it is trimmed: [1218](1218-a-damaged-tree-is-never-followed.md) has changed what maintenance does, and [1219](1219-a-repair-keeps-what-clients-read.md) which entry a restore keeps.

- **An audit** reads each large collection in short steps, once for each new owner, and again after a panic. It marks a damaged collection in its anchor, in a field that 0.2.0 does not read.
- **Commands** refuse a marked key by name. `ZSCAN` and its kin list it as stored, and it can be deleted, replaced or renamed.
- **Compaction** looks for a node among all branches if the search misses it. The survey of free bytes walks a marked tree by rank.
- **A restore** audits each collection first, and keeps the first entry of each name. `verify` names the key, and fails.

|option for a living lane|verdict|
|---|---|
|Repair the set in place.|No. Once clients have written to it, either entry of a member may be the newer, and the other would be gone for good.|
|Close the lane.|No. Its other keys are sound.|
|Refuse the key, and let it be listed.|Chosen. A restore may repair it, since the backup keeps both entries.|

**A wrong guess.** The audit first trusted a leaf's count of entries. The test that forges every byte of a lane then made it ask for 222 GB.

**Cost.** Each new owner reads its lanes' index and large collections once, at the pace of maintenance. A restore reads each large collection twice. A marked key holds up a reshape until it is deleted.

## Tests

The program of 0.2.0 wrote `damaged-union-0.2.0.lane`. Three tests use it: `a_damaged_set_is_refused_by_name_and_can_be_scanned_and_deleted`, `a_lane_with_a_damaged_set_is_maintained_and_shrinks_once_the_set_is_replaced` and `a_set_that_was_saved_with_repeats_is_reported_and_restored_right`.
