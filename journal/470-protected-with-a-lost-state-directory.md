# 470 `protected`, with a lost state directory

Subject: operating. Kind: bug. State: current.

It is `degraded` until the node is drained.

**How it showed.** In the recorded check, a running node's directory was replaced by a copy. `status` went on saying `protected`, with a warning. Then two hosts failed and every process was restarted, and all slots were lost.

**Cause.** A lost directory is a failure, which counts until `status` says `protected`. But the node ran on in its unlinked files, and health looked only at parity. [214](214-safe-to-stop-with-no-directory.md) had mended only `safe-to-stop`.

**Fix.** A node tells a lane whose files are lost from one that only lacks room, logs it, and reports it. The cluster is then `degraded` until that node is drained or restarted.
The stripes keep their own health, and `drain` and `safe-to-stop` go by that, so that several such nodes can be mended in turn.

Giving the lanes up at once was rejected: a job that cleans `/dev/shm` on every host would then destroy data that is still in memory.

A first version also said `degraded` for a node that had no descriptor left to list its directory with. Such a node now keeps its last finding, and `safe-to-stop` still refuses.
It also took its records for missing, failed to write `tenancy` again, and so removed it. It now leaves them alone until it can look.

**Cost.** One field in a node's statistics.

**Tests.** `a_lost_state_directory_counts_as_a_failure_until_its_node_is_drained` and `a_node_with_no_descriptor_left_has_not_lost_its_state_directory`.
