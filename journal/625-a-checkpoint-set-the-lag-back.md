# 625 A checkpoint set the lag back

Subject: backups. Kind: bug. State: current.

Only a chain's first one changes it.

**How it showed.** Seed 10036894 failed with "it was 484ms behind in a calm", where the limit is 448 ms. The lane was idle, and the backup lacked nothing.

**Cause.** A lane with nothing to store counts as backed up to its latest lease, though its last segment is older. Each stored checkpoint put that moment back to the last segment's, until the next interval.
A report fell into that gap, and the controller then added its age. It erred on the safe side.

**Fix.** Only a chain's first checkpoint sets the moment.

**Test.** `a_later_checkpoint_does_not_set_an_idle_lanes_lag_back`. The seed passes.
