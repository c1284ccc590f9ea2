# 1256 An error is no death of a cluster

Subject: backups. Kind: bug. State: current.

`go-back --from` opened the source whenever it could not ask a controller, so it now looks for living nodes.

**Found by.** A tester of leads from a reading of the code (a model), as leads-4.

**How it showed.** With the controller down, or with `--at` naming a dead node, the command exited with 0. Each side then acknowledged 330 to 567 writes.

**Cause.** Any error was taken for a dead cluster.

**Fix.** The command refuses if a sender is connected to the source. The fence also names up to 16 nodes, and each must refuse a connection. A machine that is silent shows nothing, so that takes `--cluster-is-gone`. The sender alone would not do: with no controller, nothing replaces a worker that has died.

**Test.** `a_source_is_not_reopened_while_any_node_may_serve`.

**Cost.** One more flag when the cluster's machines are off.
