# 1070 What a quiet node costs

Subject: speed. State: current.

An idle host now sends 0.8 Mbit/s where it sent 4, and a request after an idle spell involves two peers where it involved seven.

## The problem

[960 nodes kept 32 cores 83% busy](970-drills-and-960-nodes-on-one-machine.md) at 18 requests a second for each data node. The wrong guess was that ticks alone were to blame.
In a profile of 144 nodes, that tiny load added about half to the idle cost. Nearly every request found its lease lapsed, so it asked all seven other holders. Each then pinged the owner when no renewal followed.

## Changes

|change|what it saves|what it costs|
|---|---|---|
|After an idle spell an owner asks only its parities. It asks the others once a parity is 4 ms and two round trips late.|Five of seven grants, with their pings.|That wait, once, if a parity has just failed. Around a failover all are still asked at once.|
|A parity stops pinging an owner whose last three renewals all lapsed.|By arithmetic, four fifths of those pings at 18 requests a second, and 0.2% at 500.|Such an owner's stop is noticed by its heartbeats, or through the other nodes of its host.|
|The slow scrub makes at most one pass in four minutes, like the check of data pages.|Nearly all of the fall from 4 Mbit/s. A node with 1 MB of parity checked it every five seconds.|Nothing for a node with over about 80 MB of parity, whose pace is as before.|
|TCP is asked only about connections that have had something to send.|Ten system calls a second for each idle link.|A flag.|
|A pod gets 16 roll calls at once, and then one in 0.1 ms for each member of the cluster. A long silence is always called.|On a crowded machine every late answer cost 72 packets, and made others late.|In a noisy pod, a stop is called some 20 ms later.|
|In a congested pod, a node with a stalled link is probed every 2 s, and not every 0.25 s.|Up to 20,000 probes a second for each controller of 960 nodes, by arithmetic.|Nobody is blamed there for 10 s anyway.|

## Measured

They were not measured one by one. Each row is of 960 nodes in calm on 32 cores, of which four spin in the loaders. The first row's build had two loaders.

|build|machine busy|read p99|
|---|---|---|
|before|91% and 94%, of which 30 were stolen|92 and 336 ms|
|leases, scrub and TCP|63% after a surge, and 85% while [the census](1072-opening-the-mesh-slowly.md) ran|121 and 591 ms|
|all, with the census paced|56% to 76%|7 to 196 ms|

One pod of 96 nodes takes 4% to 5% of that machine when idle, with its controllers, etcd and loaders.

## What is left

**An idle node's CPU time has not been halved.** With 150 lanes, most of it is cache misses: each tick checks every lane's log header for old files, and runs two empty transactions of maintenance in it.
The first guards against wrong answers. The second could skip a lane that has not changed and has nothing due to expire. Thirty heartbeats a second are most of the rest.
