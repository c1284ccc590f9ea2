# 970 Drills, and 960 nodes on one machine

Subject: machines. State: current.

Kestrel's layout forms on one machine, and gave no wrong answer in the two runs that finished, but no single run has got through a surge, a death and a rolling restart.

## The problem

[The run on 240 machines](133-real-size-and-240-machines.md) collapsed, and its script lost the check of answers. The vote, roll calls, standby connections and publish and subscribe had never met 960 nodes.

## The driver

|option|verdict|
|---|---|
|One process that starts every node, as the other suites do.|It could not drive separate machines, so their script would again go unrehearsed.|
|Extend [machines.py](studies/machines.py).|It starts a `bench` for each step, and so forgets which writes were saved in the last.|
|**Every machine plays its part from the same command line.**|`measure drill`. Network namespaces stand in for machines with no other change.|

One `bench` on each loader lasts from the first step to the reading back of every key, so a saved write that is lost at any time is found. `--steps` was added for that.

## Runs

Each had 240 servers of four nodes, three controllers on etcd, and release builds, on a virtual machine of 32 cores. The load of 1x was 13,000 requests a second, a 400th of Kestrel's, unless a row says otherwise. Every run is listed.
A run that was ended at its time limit read no keys back, so it says nothing about answers.

|build|run|outcome|
|---|---|---|
|350246c0|three, at 52,000 a second|All ran out of CPU after their first fault or surge, and were ended. Nodes timed out on their controllers and dialled again, with P-384.|
|with X25519|a death and restarts; restarts alone|Both were ended. In the first, the hypervisor took a tenth of the cores' time.|
|the same|a surge to 16x, on links of 12 Mbit/s|121,000 good reads and 38,000 good writes a second, of 207,000 offered. 85% of answers were good from 5 s after it, and 99.8% from 10 s. Of 2.0M none was wrong, and all 480,000 keys were read back. **Six living hosts were called silent.**|
|07546aa6, with X25519 and 2 channels a loader|a surge, a death and restarts|Void. The hypervisor took a third of the cores' time, and the cluster took 90 s to form.|
|the same|restarts|One server was back in 9 s. **Three rounds of ten servers at once were not over in about a minute**, and the run was ended.|
|the same|a silent death|Protected after 7.5 s, with 99.8% of answers good, and none wrong. The longest wait was 5.8 s, and in the calm before it 1.6 s.|

The cluster formed in 8 to 17 s, but for the void run.

## What was found

- **[A change of the map cost far too much.](971-what-a-change-of-the-map-costs.md)** That showed in the rehearsal with one pod, and is partly mended.
- **Publishing to many channels links every node to every other.** A home [calls every member](900-homes-keep-lists-and-carry-no-messages.md) when it is first asked, and the links stay.
  Two loaders with 512 channels each have about 550 homes, which is some 370,000 connections by arithmetic. The publishers got 79 answers in the surge's 39 s, where they should have got 3,900. The links were not counted.
  On its own machine a node might bear 959 links, but it asks TCP about each ten times a second, and a restarted node is dialled by every home at once.
- **The machine is 83% to 86% busy in calm.** A profile is flat, and led by the scheduler. In a cluster of 96, a node took 1.1% to 1.3% of a core when idle, and 1.8% at 217 requests a second a host.
  The wrong guess was that a smaller load would leave room. Ticks, leases, heartbeats and the slow scrub do not shrink with it: an idle host sent 4 Mbit/s.
- **A node that gets no core is replaced.** Verdicts fell on three hosts at 4x, three at 8x, one at 16x and one afterwards, six hosts in all. The machine was then 95% to 98% busy, and the controllers stalled 90 times.
  Nodes timed out on their controllers 11 times. Whether the six had really gone unheard for the 10 s that a congested pod is allowed is unknown, since the logs were not kept.

The later runs have a quarter of the first ones' load, and 2 channels where those had 512. So they are an easier test, and the suite `scale` keeps those settings.

## The mesh: options

None was built.

|option|cost|
|---|---|
|The map marks the members that have subscribers, and a census calls only those.|A node's first `SUBSCRIBE` would wait for the controllers, and for every home to have that map. It gains nothing where all nodes have subscribers.|
|A census goes through one node of each pod.|That node's death must neither lose an interest nor reorder two.|
|Close a link that has carried only a census.|Every handshake would still be made, and the transport forgets a stream only when the map drops its peer.|

## Next

Give the 960 nodes twice the cores, or halve what an idle node costs. Then judge the surge and the restarts again, with the logs.
