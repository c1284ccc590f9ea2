# 882 Starved and lossy hosts

Subject: failures. State: replaced by 2600.

A host that keeps stopping, or that loses packets, goes on probation as a whole within about a second, and its data lanes are taken over and not moved.

## The problem

Only a node that is late in half of its ticks [counted as slow](082-slow-nodes.md). A starved host was named one node at a time, after up to 11 s. A lossy host answers most questions promptly, so it was seldom named.
Worse, when the two ends of one of its links reported each other, the end with the higher id was chosen. In two runs of two, an innocent host went on probation and the lossy one stayed.

A prototype of quick failovers had waits of up to 4.4 s at a lossy host, with no known cause. They are the client's own TCP. Every wait of over a second in our runs was a request to that host on a pooled connection:
about 1.0 s where a `SYN` was lost, and 6.6 s where one packet was lost five times over, at doubling timeouts. No server can shorten those, other than by taking the keys away from that host.

## The design

[Roll calls](880-roll-calls.md) find a starved host: four findings in a second. For loss, a node reports a *dropout*, which is a wait of 0.1 s or more just after a prompt one. A slow link has only one of those, and a pause has them all at one moment.
A host is lossy if it has them at four moments in two seconds, with three other hosts, and seven in eight of its pod's dropouts are its own. It is excused if it is late for its own timers, is short of CPU, or has twice the usual traffic.

A planned move would read each lane through the very fault, so those data lanes are taken over. That can give writes in flight `UNCERTAIN`: the runs had up to 33 errors. It waits for open watches, as a move does.
Probes go on during the probation, and their dropouts prolong it.

## Measured

The pod and the runs are those of [880](880-roll-calls.md), for 15 s, with TCP's least timeout at 200 ms.

|fault|pod time lost: 0.1.0|then|longest wait: 0.1.0|then|
|---|---|---|---|---|
|a host runs for 20 ms in every 100|1,488 to 2,224 ms|87 to 319 ms|0.28 to 0.41 s|0.17 to 0.22 s|
|a host loses 5% of its packets, each way|1,005 to 2,428 ms|196 to 344 ms|1.0 to 2.4 s|0.45 to 1.29 s|

The lossy host was named after 0.6 to 1.1 s. One lost `SYN` in that time is the wait of 1.29 s.

With [peers' timeouts at 8 ms](790-short-timeouts-between-peers.md), such a host has few dropouts, and probably stays. It then costs only its own clients. That was not measured.

## Dropped

A node that comes back could time its own batches of lanes, from 0.5 MiB up, doubling while each takes under 8 ms. That lost 46 ms of pod time in one pause of 5 s, on the shared machine.
[Twelve rounds](840-a-planned-stop-hands-its-lanes-over.md) had been built for the same problem meanwhile, with no new message, so the timing was not kept.
