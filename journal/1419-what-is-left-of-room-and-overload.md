# 1419 What is left of room and overload

Subject: memory. State: open.

A shaped link did not show the overload in which requests wait for tens of seconds, and three kinds of full pod can still lack room for a repair.

## Requests that queue

[Ten servers](1074-ten-servers-at-kestrels-rate.md) suggested that a network which queues and drops nothing hides an overload. We put one of seven nodes behind a router in another namespace, whose token bucket had 16 Mbit/s and a queue of 500 MB.
Clients asked it for values of 4 KB at 1.4 to 2.2 times what that carries, for 21 s.

|connections|congestion control|least retransmission timeout|longest wait, s|
|---|---|---|---|
|100|BBR|8 ms|1.7|
|8, 100 and 100|CUBIC|8 ms|1.3, 1.3 and 2.4|
|100 and 400|CUBIC|200 ms, as before Linux 6.15|1.7 and 2.3|

In all six runs the node refused the excess, and was back to normal within three seconds of the surge's end. TCP probably resends by mistake when the delay jumps, which counts as a strain. In two runs the living node lost lanes for a while.
So a queue alone is not the cause, and we changed nothing. If it shows again, the next thing to try is to count a rise in TCP's own round trip as a strain: unlike a ping's, that does not include a wait for the peer's thread. Connections that only write were not tried.

## Small spare hosts

Take nine hosts of 4 GiB and one of 1 GiB, at 6+2. After two large ones die, the small one must hold a lane of every stripe. So the pod can repair that only if it holds under 30% of what the nine hold alone.
A limit that low makes a half-full cluster refuse writes when a host *joins*, which [1411](1411-a-small-host-lowers-no-limit.md) had to undo. No limit that follows from the sizes alone gives both.

This is not rare. Of 64 further random fleets in `many_full_clusters_repair_any_two_hosts`, seeds 17, 46 and 124 were not repaired. Each has k+m large hosts and some of half their size or less. The next thing to try is to record in the map which hosts have counted since the pod could afford them, so that a pod which was formed so keeps the lower limit.

## A return that is broken off

[781](781-an-heir-goes-on-with-its-lane.md) has the options that cost protection. We worked out two that do not, and built neither:

|option|obstacle|
|---|---|
|The heir finishes its sealed layer while the place takes no writes.|Its takeover may keep or retract unsaved writes, which changes a layer that the former holder has partly read. And a parity cannot be filled without being a follower.|
|A sealed data layer frees the pages that it has not changed, and is charged only for the rest.|It does not help a parity, or a lane that is written all over.|

## A host of many nodes that each hold about one lane

The simulator's seed 92002400 had twelve stripes, and a host of seven small nodes that had to hold a lane of each after one death. Three stripes were never repaired.
[1416](1416-room-for-whole-lanes.md) keeps up to a lane's room for each node, but spreads that over the pod, while here the waste probably falls on one host. The limit for each host would have to allow for it.
