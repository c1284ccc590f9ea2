# 840 A planned stop hands its lanes over

Subject: clients. State: current.

A node that is told to stop has its places given to heirs, redirects its clients for 1.2 s, and only then ends.

**The problem.** After [731](731-a-planned-stop.md) a restart doubled nothing, but clients still met a closed port. With a second between stop and start, go-redis saw 45 errors in ten restarts, and its `Watch` sometimes reported success with nothing run.

## The design

1. The node announces its stop, and serves for 30 ms or until its watches have ended. So the controllers learn of all who stop together before they choose heirs.
2. It holds requests until its writes are saved, and reports that it is quiet. An heir's fence would otherwise make those writes `UNCERTAIN`.
3. The controller replaces each of its places at once, parities too. This is a failover's own step, so the node is a layer, and no protection is spent.
4. The old owner tells each heir that it reads no more, which saves the wait for its lease. It holds its clients 4 ms longer, so that the heirs have the map first.
5. It redirects for 1.2 s. That outlasts a refresh of one second, which go-redis's `Watch` needs, since it does not refresh on `MOVED`. The old stop follows.

The heirs decode only on demand until the node has been gone for 0.25 s, which is when a rebuild began before. To wait longer would spare a slow restart some rebuilding, but would cost protection if the stop was a reboot.

The controller declines if a place can have no heir on another host, or its stripe would not keep k whole places on nodes that stay. So a cluster that is stopped whole hands nothing over.
It declines for a whole host, or one node would hold its clients while its neighbour redirected. With no answer in 0.5 s, the node stops as before.

|option|why it lost, by reasoning|
|---|---|
|A drain|It copies every lane twice, and takes minutes.|
|Let the old owner retire, as in a move, and have the heir wait for it.|It saves the quiet step's round trip, but a cold heir would need a new phase before its fence.|
|Stand-ins where no host is spare|They refuse writes for longer than a quick restart does.|

## What failed on the way

- **The word of step 4 was at first given in every replacement.** That masked a planted bug of the leases, which their adversary then missed. It is now given only by a node that is due back, and has a test of its own there.
- **The return stalled the pod on thin links.** The controller gave back 8 MiB at a time, which was every lane, by statistics that were up to a second old. Each returning parity stops its stripe's writes for the whole batch.
- **Smaller batches alone were far worse**, since the heirs began to rebuild as soon as the node had joined, and filled the links. They now pause while it takes its lanes back, after any absence.

## Figures

These are single runs on a shared machine, with dev builds. Ten hosts of two nodes at 6+2, on links of 170 Mbit/s, were each restarted at once under 10,833 requests a second.

|return|cores|pod time lost, ms|longest wait, s|errors|
|---|---|---|---|---|
|8 MiB at a time|4|983|0.41|0|
|a twelfth of the lanes at a time|4|4,794|2.7|1,725|
|8 MiB at a time|8|271|0.22|0|
|**a twelfth at a time, with rebuilds paused**|8|**89**|**0.10**|0|

The builds also differ by other changes of that hour. An earlier study of 0.1.0, which hands nothing over, lost 235 ms on four cores, with a longest wait of 0.25 s. One more run is left out, since its calm p99 was 57 ms.
The first runs showed waits of 3 to 5 s, because the load's own client followed no `ASK`.

On loopback, go-redis made 305,000 increments through ten prompt restarts and ten with a gap of 1 s. It saw no error and no double, and its longest wait was 117 ms.

**The price.** A stop takes 1.4 s in place of 0.15 s. For that time the node's keys are cold, and its stripes have one whole place fewer, so m other failures would halt them until the node was back. They lose nothing.

## What is left

- With no spare host, clients still meet the closed port.
- A client that is idle for the 1.2 s keeps its old map, and spends tries on the closed port.
- A map in cluster version 1 has no mark for a node that is due back. So until the version is raised, heirs wait for the lease and rebuild at once.

**Tests.** `scripts/handovers.rs` in the simulator, whose seeds now tell nodes to stop while up to m others fail. `planned_operations.rs` restarts nodes under six libraries.
