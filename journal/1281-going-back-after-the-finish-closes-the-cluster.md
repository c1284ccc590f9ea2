# 1281 Going back after the finish closes the cluster

Subject: operating. Kind: bug. State: current.

`go-back --from` closes a running cluster whose fence it is about to lower, and that cluster keeps its keys.

**Who found it.** A tester of the fixes to the live move (a model), as mended-move-7.

**How it showed.** After `import --finish`, `go-back --lose-unsent-writes --from` exited with 0, and both sides acknowledged writes.

**Cause.** A cluster with no job was taken to have nothing to do with the source.

## The fix

If a master's fence names the cluster, or is one of 0.2.0 and names none, the command puts a job into the map that is `GoneBack` from the start. It waits for every owner, and then opens the source. The lanes have the only copy of the writes since the finish, so `import --cancel` ends that job with no flush.

|option|verdict|
|---|---|
|Print a caution.|That was the first attempt, and is no fix.|
|Refuse while a node runs.|No. The guide of 0.2.0 gives this very command, and stopping nodes with no state directory destroys the later writes.|
|Close the cluster.|Chosen. It is what `go-back` does everywhere else, and one command undoes it.|

**Test.** `a_source_that_is_reopened_after_the_move_closes_the_cluster_which_keeps_its_keys`.

**Cost.** An operator who only wanted to look at the old source, and names the cluster, has an outage until `import --cancel`.
