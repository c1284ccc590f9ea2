# 1966 A smaller replacement made a pod full

Subject: memory. Kind: bug. State: current.

A newcomer with less memory than a dead node now replaces only as much as it has, if the data needs the rest.

**Found by** a tester of the operator's tools (a model), as steward-7.

**How it showed.** Seven hosts of 256 MiB were 86% full. One died and was rebuilt. When a host of 160 MiB joined, the cluster was 100% full, and refused writes.

**Cause.** A dead node counts towards the limit on writes until it is replaced ([127](127-writes-through-two-failures.md)). Any newcomer replaced it, whatever its size.

**Fix.** If the cluster would then be over 90% full, the difference in memory stays on record. `status` goes on listing the dead node, until more memory joins or the week ends. A newcomer replaces a node of its own size if there is one, and otherwise the largest.

To keep the difference always was not taken: a pod with little data would then grow beyond its room for two more deaths, though it need not.
A node that comes back at its own address with less `--memory` still lowers the limit at once, as one that never left does.

**Cost.** Until the rest is replaced, such a pod has less than the room to rebuild two more hosts, as it had before the join.

**Test.** `smaller_hosts_replace_a_dead_one_only_as_far_as_the_data_allows`.
