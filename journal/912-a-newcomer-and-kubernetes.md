# 912 A build with no protoc, and a Helm chart

Subject: operating. State: current.

The controller speaks etcd's few messages itself, leaves compaction to etcd, and has a chart that was run on a real control plane.

## protoc

`cargo install --git` ignores the repository's `.cargo/config.toml`, so `etcd-client` found no `protoc`. No crate can set another's environment ([014](014-the-stores-and-the-controllers-process.md)).

|option|verdict|
|---|---|
|Vendor `etcd-client` with its generated code.|Thousands of lines of someone else's, to use three calls.|
|etcd's JSON gateway.|It refuses client certificates with a common name once authentication is on, and operators can switch it off.|
|**Declare the messages with `prost`.**|Chosen: ten small structs. The tests still use `etcd-client`, as an independent reader of what is stored.|

## Compaction

A current etcd lets only root compact, and the refusal was logged at debug level. The feature is deleted, and the guide sets etcd's own. The test of the store no longer asserts that history is compacted.

## The chart

|choice|reason|
|---|---|
|One StatefulSet for all zones.|One for each zone would tell a pod its zone on any Kubernetes, but an upgrade would then stop a server in every zone at once.|
|The zone comes from the pod's label.|To ask the API server would need a token and rights in every pod. The price is Kubernetes 1.35.|
|The state directory is the machine's, and not the pod's.|Pods may swap machines, and a node is known by its directory.|
|The user makes the Secret.|A chart can keep a random one only through `lookup`, which does nothing under `helm template`. Each render would then change the cluster's secret.|
|The user runs `init`.|Tools that render templates take every sync for an install. Forming a cluster must stay an operator's word.|
|A lower count of servers is refused.|A parallel StatefulSet removes them all at once. The check needs `lookup`, so it guards only `helm upgrade`.|

No container engine could run. The trial has the real API server, scheduler and controller manager of 1.34, and a script as the kubelets, which gives each pod its own network and mounts.
In one run of a development build on a busy machine, nine servers were updated in 39 s. After every pod was deleted, all were ready at new addresses in 8 s. All 20,000 keys were right both times.
It found one fault in the chart: `--host` and `--rack` must follow `--`. The trial is not part of CI, which has no Helm.
