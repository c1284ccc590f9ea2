# 635 One rule for merging restores

Subject: backups. Kind: bug. State: current.

A lane is loaded only while a request for it stands, and a model checks that.

**How it showed.** Three rounds of review had each found more wrong merges of a restore by hand ([584](584-a-second-merge-ended-a-cancel.md), [610](610-a-cancelled-restore-was-revived.md), [620](620-a-second-run-overwrote-lanes-that-were-closed-again.md)).
So a model now draws histories of commands, reports, failovers, forks and merges, and judges by what has happened to each lane. In 50,000 it found four kinds of fault, the shortest being these:

|Histories|Fault|Example|
|---|---|---|
|5|A half-written lane was opened.|One side opened a loaded lane. On the other its owner failed, and the heir began it again. Two copies of a job kept only the lanes that both had closed.|
|6|Clients' writes were loaded over.|Each side ran `--lost` over an earlier one, and a later map of the losing side was merged.|
|14|A lost lane was opened empty.|Two sides each ran `--lost` during a cancel, and the second merge forgot the first one's lane.|
|12|A command succeeded in vain.|A lane that had only been inspected counted as restored, and so was spared from another `--replace`.|

**Cause.** The merge chose one job, and then patched it for each known case. A lane could record only one version at which it was asked for.

**Fix.** A job holds a set of requests, each a lane and the version at which an operator asked for it. They merge as an observed-remove set does: a request stands unless one side has seen it and has it no more.
To open a lane, to cancel and to refuse all remove requests, so none is a special case.

- A lane is loaded only while a request for it stands. If only the losing job has one, and has another source, the lane waits for the operator.
- Any other lane that either side has closed for loading is inspected by its owner, and loaded only if it is half written.
- A job keeps its id only if it has gained no lane, and the other side shows that it has restored those that it has lost.

A job that loads nothing keeps its source for half-written lanes, unless the other side shows a cancel or a refusal: an ended job may have succeeded. `status` gives it no source, so no command follows it.
The version of the check ([566](566-a-restore-waits-for-a-lost-stripe.md)) is no longer needed. A second run now yields to a later `--replace`, which 620 had left.

**Cost.** A lane that only one side had closed answers `LOADING` until it has been inspected, which in a halted stripe is when the halt ends. A cancel on one side beats a second run on the other.
If a refused import has been ended, and its staged keys removed, a lane that the other side has half written waits for `restore --cancel`. The map's job has one field fewer.

**Tests.** `no_history_of_forks_makes_a_restore_overwrite_open_succeed_or_wait_wrongly`, which has also passed with 1,500,000 histories. It has no `accept-loss` and no skipped slots, and takes the stripes to be merged rightly.
`a_second_run_yields_to_a_later_replace_on_the_other_side`, `a_lane_that_only_the_other_side_has_opened_is_inspected_and_the_restore_still_succeeds`.
