# 503 A date beyond every clock

Subject: backups. Kind: bug. State: current.

The error in a step's size now points towards the node's own clock.

**How it showed.** In seed 1055378 a restore to a moment had a write that was made 27 ms later than the worst clock could explain. That is within the second that `--until` allows.

**Cause.** A node [leaves the steps of its clock out of its dates](230-a-backup-dated-by-one-clock.md). It measures them against its steady clock, so it knows each only to within 10 ms and an eighth of the time since its last turn.
It left out the least that the step could have been. That errs towards its own clock only if it had been dating by that. This node went by the median, and its clock was set towards it, which pushed the date out on the far side.

**Fix.** Of the sizes that the step may have had, the node takes the one that leaves its date nearest to its own clock.

**Cost.** None. A step that is too small to be told from drift still moves the date, until it is a second from the median.

**Test.** `a_step_leaves_the_date_between_the_median_and_the_nodes_clock`.
