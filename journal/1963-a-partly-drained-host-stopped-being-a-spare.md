# 1963 A partly drained host stopped being a spare

Subject: memory. Kind: bug. State: open.

What stays of a drained host now counts towards the limit if the pod is then at most 90% full, and a cancelled drain counts only its own host.

**Found by** a developer (a model), in [1731](1731-a-cancelled-drain-left-a-small-host-uncounted.md), and by a tester of the operator's tools (a model), as steward-6.

## A host that stays

**How it showed.** We drained one to all nodes of a host, in four fleets at 4+2 and at six fills. Writes then filled the pod, and two other hosts died. Pods of nine and ten hosts were always repaired. Eight hosts of four nodes gave this:

|fill before|1 node drained|2|3|all 4|
|---|---|---|---|---|
|30%|repaired|repaired|not|not|
|45%|repaired|not|not|not|
|60% to 80%|not|not|not|not|

**Cause.** The rest of the host was judged as a newcomer, which counts only up to three quarters. At 60% the data would have fitted, but the limit was set without that host.

**Fix.** The drain itself counts the rest of its host, up to 90%. At 100% the fullest nodes would refuse writes half way through the drain of a whole host, which [1411](1411-a-small-host-lowers-no-limit.md) had to undo.

**What cannot be fixed by refusing.** The guide drains a host node by node, and a pod may shrink to k+m+1 hosts. The first step of that is the same request, in the same state, as a drain that stops there. In no run was a pod worse off than with the whole host drained.

## A cancelled drain

**How it showed.** A pod with an uncounted small host was 49% full. After a drain of a large host and its cancellation, it was 91% full, and soon refused writes.

**Cause.** 1731 let a cancellation count any small host up to 100%, whichever node it was for.

**Fix.** It counts only the host of that node. A small host that had never counted does count once its own drain is cancelled, since the map does not record which it was.

**Cost.** The limit can dip to leave a pod 90% full, where it was 75%, while a host is drained node by node.

**Tests.** `a_partly_drained_host_stays_a_spare_if_the_data_fits`, `a_host_that_is_drained_node_by_node_never_makes_its_pod_full`, `a_cancelled_drain_of_a_large_host_does_not_make_a_small_one_count`, `known_bug_a_partly_drained_host_of_a_full_pod_is_no_spare`.
