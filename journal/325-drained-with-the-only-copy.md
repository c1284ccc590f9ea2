# 325 Drained, with the only copy

Subject: operating. Kind: bug. State: current.

Kept lanes count before a drain is over.

**How it showed.** In a script, a node was restarted on its state directory during its drain, while its stripes were halted. The status called it drained, which is also when `drain` says that it can be stopped.

**Cause.** A halted stripe goes on naming the former process, so the new one held nothing by the map. Since [212](212-a-drain-that-ended-by-itself.md) it inherits the drain, where the command used to fail.

**Fix.** The lanes that a node has kept count among those that it is needed for.

**Cost.** None.

**Test.** `a_draining_node_that_is_restarted_in_a_halt_is_not_called_drained`.
