# 4509 A restore fell short of its moment in silence

Subject: backups. Kind: bug. State: current.

`restore --until` and `export --until` warn first if the backup of some slots ends sooner.

**Found by** reading (k22). The command named the moment that it would reach, and left the operator to notice that it was earlier than the one asked for.

**Cause.** A log whose newest segments are gone looks like one whose cluster lost its power then. So it cannot be called damage.

**Fix.** The plan says by how much it falls short. A running cluster [notices the loss](4500-a-lost-object-stayed-confirmed.md) by itself.

**Test.** `a_backup_that_ends_before_the_wanted_moment_says_so`.
