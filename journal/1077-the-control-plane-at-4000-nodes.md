# 1077 The control plane at 4,000 nodes

Subject: map. State: open.

A failover's change is now 2 KB at any size, but one controller could not hear 4,000 nodes, and its plans still grow with the cluster.

The real controller ran with scripted nodes, four to a host, of which one host was killed. It was a development build on a shared machine, once each (`timings::cost_of_the_vote_when_a_host_dies`).

|nodes|voters asked|the change, [as sent](1071-maps-on-a-full-link.md)|counting the votes|longest turn in calm|longest turn of the failover|
|---|---|---|---|---|---|
|40|36|2.1 KB, from 33|0.7 ms|4 ms|8 ms|
|960|239|1.2 KB, from 7.5|0.4 ms|11 ms|13 ms|
|4,000|999|2.1 KB, as before|2.1 ms|39 ms|64 ms|

So a failover at 4,000 nodes takes at least 56 ms longer than at 40, and the goal of no longer is missed. That leaves out every socket.

The most real nodes that have run are 960. [On machines of their own](1075-240-machines-again.md), a controller took 35% of a core at a tenth of Kestrel's load, and 60% at all of it.
Four times as many would need 1.5 to 2.5 cores, and a controller hears its nodes on one thread. So by arithmetic **today's limit is about 1,500 nodes**, and lower in a rolling restart.

None of [971](971-what-a-change-of-the-map-costs.md)'s larger options has been built. Every node still has the whole map, and reports ten times a second to every controller.
The smallest next step is to read and decode the sessions on other threads, which changes no protocol.
