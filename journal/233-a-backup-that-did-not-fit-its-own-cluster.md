# 233 A backup that did not fit into the cluster that made it

Subject: backups. Kind: bug. State: current.

A claim that falls short may still be enough, and a restore may go a sixteenth beyond the limits.

**How it showed.** A cluster that was three quarters full was flushed, and no slot could be restored: "their nodes have no memory left". One that had reached `OOM` left a tenth of its keys closed.

**Cause.** A claim asks for twice a step's growth. If the owner's own node granted less, the lane was called full before its followers had answered, though the grant would have done.
And a lane that is built anew can be 2% longer than it was, which a full cluster has no room for.

**Fix.** A lane is full only once no outstanding claim could cover it. A restore waits 2 s for what other lanes have claimed in excess, and its lanes and their parities may exceed the limits by a sixteenth.

**Cost.** A cluster that is restored to the brim has that much less in reserve for rebuilds, and takes no growth until it is back within its limits.

**Test.** `a_backup_is_restored_into_the_cluster_that_made_it_however_full_that_was`.
