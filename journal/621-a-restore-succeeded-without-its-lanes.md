# 621 A restore succeeded without its lanes

Subject: backups. Kind: bug. State: current.

The merge gives the job a new id.

**How it showed.** In the same review as [620](620-a-second-run-overwrote-lanes-that-were-closed-again.md). One side of a fork cancelled a `--replace`, and the other ran it again.
The merge spared the lanes that the cancel had opened, so the second run would succeed with their old keys in them.
So would a command for every slot that was following a job which a merge had kept only for its lost lanes.

**Cause.** A command succeeds when the job with its id has no closed lane, and the merge kept the id.

**Fix.** The merge puts a job with a new id in its place, which answers for no more than its closed lanes. The job keeps its id if the other side shows that it has restored the spared lanes from the same keys.

**Cost.** The command also fails if the other side has finished and ended the first run, since the merge cannot tell that from a cancel. It says that the restore was replaced or ended. The nodes go on with what is left.

**Tests.** `a_second_run_succeeds_only_if_the_lanes_that_the_other_side_has_opened_were_restored`, `a_restore_that_a_merge_keeps_only_for_its_lost_lanes_does_not_let_its_command_succeed`.
