# 652 A cancelled restore looked finished

Subject: backups. Kind: bug. State: current.

`status` goes on hiding its source.

**How it showed.** In a review of [635](635-one-rule-for-merging-restores.md). A job that a merge has cancelled keeps its source, which `status` hid only while some lane was closed.
Once all were open, a second run of `restore --lost` would take the job for its own, and report that it had finished.

**Fix.** `status` hides the source for as long as the job stays in the map.

**Cost.** If `restore --lost` is interrupted in a partly cancelled job, which then finishes, a second run says that no slot is lost, and does not report success.

**Test.** `a_restore_that_a_merge_has_cancelled_shows_no_source_once_its_lanes_are_open`.
