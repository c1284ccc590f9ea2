# 1286 A restored cluster served beside its source

Subject: operating. Kind: bug. State: current.

`go-back --from` also closes a cluster that has a node at an address which the fence names.

**Who found it.** A tester of the fix of [1281](1281-going-back-after-the-finish-closes-the-cluster.md) (a model), as second-move-3.

**How it showed.** After a finished move, the cluster was formed anew at the same addresses, and restored. The source was then reopened, and both sides took writes.

**Cause.** The new cluster had another id, so it was not closed. Its addresses were not probed either, since they were known to be its own.

**The fix.** Such a cluster is taken for the successor, and is closed with its keys kept. Nothing ties a cluster with both a new id and new addresses to the source, and the command says that it has left it as it is.

**Test.** `a_cluster_that_has_succeeded_the_one_in_the_fence_is_closed_too`.

**Cost.** None.
