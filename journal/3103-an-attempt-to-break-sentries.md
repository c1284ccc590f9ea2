# 3103 An attempt to break sentries

Subject: map. State: current.

[Resting nodes](3052-a-sentry-for-each-host.md) and the controller's shorter reviews were tried from outside on real processes, and no fault broke them.

## The method

A debug build, whose controller checks each short review against a full one, rested at any size. Seven hosts of three nodes, or nine of two in three zones with three controllers and etcd, ran in network namespaces on four cores of a very busy machine. The load was none, or 400 checked requests a second.

|fault|found after, with rests|without|
|---|---|---|
|a whole host stops, loaded|0.04 and 0.06 s|0.05 s|
|the same, idle|0.22 s|not run|
|a resting node stops alone, in a calm and loaded pod|0.53 to 0.74 s|0.42 to 0.49 s|
|a sentry stops alone|0.16 to 0.50 s|0.45 to 0.49 s|
|a controller restarts while a resting node hangs|0.61 to 0.68 s|0.62 s|

A sentry was also killed, and stopped along with the controller. The controller was paused for 0.25 to 3 s, a host was cut off from the controllers or from its peers, and two hosts or a zone lost power.
No node beside a stopped sentry was replaced, nothing panicked, no answer was wrong, and the cluster was protected again each time.

The same faults were run with every other host on 0.3.0, which was then upgraded. The verdicts were alike. That run's check of answers is void, since the checker uses tickets, which 0.3.0 refuses.

## What was found

- In the first seconds after the cluster had formed, a lone node took 1.5 s or more to be missed. That looked like a fault of rests, but happened at cluster version 3 too. The pod still remembered the hiccups of its start.
- From the code: an accused node's silence is dated back by 200 ms, and its answer's lateness is taken from that date. So a well node seems to have had a hiccup of 100 ms, which could lengthen its pod's timeouts. Three tries to show that on real processes saw no difference.

Nothing was tried above 21 nodes.
