# 1153 A flush reached another cluster than it named

Subject: operating. Kind: bug. State: current.

`--at` and `--controller` now count as one setting, which the strongest source gives, and a command that destroys says which cluster it is about to change.

**Found by.** A tester of the operator's tools (a model), as operator-1.

**How it showed.** With `STRIPEWELL_CONTROLLER` naming one cluster, `flush --yes --at` a node of another deleted every key of the first, and exited with 0. `restore --replace`, `accept-loss`, `drain` and `set` chose their cluster in the same way.

**Cause.** Flags outrank the environment one setting at a time, but two settings name the cluster. `--at` was used only if `controller` was empty, whatever the source of each. The settings file had a guard against exactly this, for its `[node]` table alone.

**Fix.** `outranked_target` compares the sources of the two, for every command, and leaves the weaker unset. The file's own guard is deleted.
If both come from one source, the command asks the node for its controllers, and refuses if they are another cluster's. A node that does not answer proves nothing, and does not stop the command: a file with both settings must still work in a disaster, and it then acts on a cluster that the same source names.

Refusing the two together always was simpler, but would have broken every documented `--at` on a server whose environment sets its nodes up.

**Test.** `a_flush_reaches_only_the_cluster_that_its_strongest_setting_names`, with two real clusters and five mixes of sources.
