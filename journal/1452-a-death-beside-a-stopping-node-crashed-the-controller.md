# 1452 A death beside a stopping node crashed the controller

Subject: map. Kind: bug. State: current.

A plan that replaced the heir which it had just chosen made a malformed map, and the controller ended on its own assertion.

**Found by** the simulator, as seed 91005687 of a sweep of 22,000.

**How it showed.** In a cluster of two pods, one node was stopping and had handed its places over. Another node of its pod died. The controller panicked with "no controller may propose a malformed map". Every other controller would have made the same plan, for as long as the stopping node lingered.

**Cause.** The stopping node was the pod's only free host, and a stripe prefers any node of its own pod to another pod. So it became an heir. The same plan then handed its new place over to the other pod, and kept it as a layer. That layer had the origin of the heir above it, which no map may have.

|option|verdict|
|---|---|
|Never choose a stopping node as an heir.|It mends this pair of steps, and no other pair that changes one place twice.|
|**A holder that the same version has chosen leaves no layer.**|Built, in `MapBuilder::replace`. No node has ever heard of that holder, so it has no pages.|

**Test.** `a_node_may_die_while_the_only_spare_host_of_its_pod_is_stopping`.

**Cost.** None.
