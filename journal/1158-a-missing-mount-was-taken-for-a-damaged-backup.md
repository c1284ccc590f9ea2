# 1158 A missing mount was taken for a damaged backup

Subject: backups. Kind: bug. State: current.

With `--skip-damaged`, a node now skips a missing object only in slots where the operator's command missed it too.

**Found by.** A tester of the operator's tools (a model), as operator-7.

**How it showed.** One host booted without the shared directory. `restore --lost` failed, named no node, and suggested `--skip-damaged`. With that flag, about 850 of 6,000 keys were left out of a sound backup, for good.

**Cause.** Each node lists the store for itself, and took "no checkpoint" in its own listing for damage.

**Fix.** The command has just read the listings, manifests and last segments. It puts the slots in which it found damage into the job. A node that fails on those same reads anywhere else has another view of the store: that is a failure of the store, which is never skipped, and the error names the node.
Damage inside pages, which the command does not read, is skipped as before.

A map of version 2 has no room for the list. Until the cluster version is raised, a node skips only if it sees at least one checkpoint, which covers an empty mount point but not leftovers under one.

**Test.** `a_missing_checkpoint_is_skipped_only_if_the_command_has_missed_it_too`.
