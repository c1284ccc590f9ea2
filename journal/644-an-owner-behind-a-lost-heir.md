# 644 An owner behind a lost heir

Subject: map. Kind: bug. State: current.

It keeps its pages, even if it was restarted in the fork.

**How it showed.** After a merge, a living owner said that its pages were restored from a copy, and its node gave up every lane, to be rebuilt. That took about one random fork in 1,000, once [642](642-a-fork-that-was-merged-only-once.md) and [641](641-a-side-that-concedes.md) had more of them merged.

**Cause.** An heir on the side that yielded had sent a write to a parity, and never saved it. The merge left no layer of that heir. The owner took itself to have all that any parity has.

**Fix.** An owner no longer assumes that once its lane is given to it anew while it runs, or once it sees a merge. It aligns with the parity's tail, as after any other heir, unless [more has been saved than it knows](655-a-snapshot-that-passed-for-a-merge.md).

**After a restart.** An owner that was restarted during the fork may not see that the map is merged, since the other side's versions may be later than its own. It cannot tell that heir from a later process of its own, whose files a copy has replaced.
To trust its pages would weaken `refuse-old-pages` at every restart, so it was still rebuilt. Now [such an heir chooses no cut](669-a-witness-of-the-side-that-yielded.md), and so sends no delta.

**Tests.** `an_owner_keeps_its_lanes_though_a_parity_has_a_delta_of_the_side_that_yielded`, `an_owner_that_was_restarted_in_a_fork_keeps_its_lanes`.
