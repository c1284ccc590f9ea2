# 3603 A sentry checks on its wards

Subject: map. State: current.

A sentry pings its host's resting nodes, so one that hangs alone is missed as soon as in a small cluster.

[Rests](3052-a-sentry-for-each-host.md) had added an exception to the promises: above 1,000 nodes, a lone silent node took up to 0.8 s to notice, or 1.2 s in an idle pod. The sentry spoke for nodes of which it knew nothing.

|option|verdict|
|---|---|
|No rests.|The controller of 4,000 nodes again has 90,000 packets a second.|
|A list of late wards in the sentry's heartbeat.|The same times, with one more field.|
|Any overdue answer wakes its node.|They come all the time on virtual machines, and no peer asks an idle node anything.|
|**The sentry pings each ward at each tick, and reports it again at the next if it is still overdue. A report of a silence longer than a turn wakes the node.**|No new message. The pings stay on the host: 60 packets a second with four nodes.|

A ward that hangs just after a ping is reported 200 ms later, and its silence is dated back by as much. That is when a controller would have begun to probe a node that does not rest.

|in the simulator, the worst of eight phases|before|now|without rests|
|---|---|---|---|
|a resting node hangs alone in an idle pod|under 1.2 s|505 ms|505 ms|
|the same under load, in a pod that is not whole|under 0.7 s|under 0.6 s|not run|

On twelve real nodes of six idle hosts, made to rest, both nodes of one host were stopped in turn. That took 0.28 to 0.46 s to notice in twelve stops, and 0.36 to 0.85 s in eight before.
In one run that went on to other hosts, one stop of six took 1.0 s. That is the timeout after two hosts' hiccups, which the earlier stops were, but the cause was not confirmed.

A busy ward's pings are overdue now and then, and each such report is a packet to every controller. Its lease requests already cause many more. No cluster of over 1,000 real nodes has run with this.
