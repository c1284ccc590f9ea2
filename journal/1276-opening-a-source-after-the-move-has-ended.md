# 1276 Opening a source after the move has ended

Subject: backups. Kind: bug. State: current.

After `--finish`, `go-back --from` opens the source while Stripewell serves, and we have kept that.

**Found by.** A tester of the live move's fixes (a model), as mended-move-7.

**How it showed.** The command exited with 0, and both sides took a `SET`. The guide said that it refuses while any node runs.

**Cause.** A cluster that answers, and has no move, is exempt from [the search for nodes](1256-an-error-is-no-death-of-a-cluster.md).

|option||
|---|---|
|Refuse until the cluster is stopped.|Release 0.2.0 documents this use, and it is the only way to use the old Redis for something else.|
|Close the cluster.|That user would have an outage.|
|Keep it, and say so.|Chosen. The command and the guide now say that the cluster serves too. We first narrowed the promise as well, which was no fix, so it is a known issue.|

**Test.** `known_bug_a_source_that_is_reopened_after_the_move_serves_beside_the_cluster`.
