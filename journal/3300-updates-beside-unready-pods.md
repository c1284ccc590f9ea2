# 3300 Updates beside pods that are not ready

Subject: operating. Kind: bug. State: current.

The chart refuses an upgrade that restarts the servers while any of them is not ready.

**Problem.** The chart and the guide said that a `Parallel` StatefulSet updates one pod at a time. I read `stateful_set_control.go` of Kubernetes 1.38, where `MaxUnavailableStatefulSet` is on from 1.37.
Its first phase deletes every old pod that is not ready, with no budget. The older code walks down from the highest number, and so stops a sound pod although a lower one is down.
Kubernetes takes an unready pod for one that does nothing. Ours serve: a server that starts during a rebuild is not ready until the rebuild ends (journal/751).

**Options.**

|option|outcome|
|---|---|
|`OrderedReady`, which updates only while all pods are ready|Not built. After two restarts, the first pod is never ready without the second, which is never made. The field is also immutable, so no release could be upgraded.|
|Call a server ready once it serves|That is the bug of journal/751, which lost 88% of the keys.|
|A `preStop` hook that waits for `safe-to-stop`|Not built. It is no lock: pods that are deleted together all get a yes. The grace period ends it anyway, and it would hang a stop of the whole cluster.|
|`OnDelete`, and a job that evicts one pod at a time|Not built. It closes the gap below too. But it needs an image with `kubectl` and rights to evict, and `helm upgrade` would time out on any large cluster. It is an operator's work.|
|**Refuse the upgrade**|One comparison in the template. The StatefulSet carries a hash of its pods' template, so an upgrade that only adds servers still passes. That may be what a cluster needs to become ready.|

**What is left.** The refusal needs `lookup`, which `helm template` and `helm rollback` do not run. Pods that become unready *during* an update are still stopped together.
That costs a wait and no key, since the state directories belong to the machines. The guide says both.

**Tests.** The trial, on the control plane of 1.34.3, empties one machine, holds its rebuild back, and restarts two more servers. Three are then unready, and the upgrade is refused. It passes with `updateWhileUnready`, and if the pods stay the same.
The trial then deletes the three together, as 1.37 would. All 20,000 keys were right. No 1.37 was at hand to run.
It also installs with a pull secret, an account, a priority and a user, and logs in as that user. With none of those set, the pods' template is the same as before.
