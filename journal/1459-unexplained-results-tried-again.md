# 1459 Unexplained results, tried again

Subject: testing. Kind: bug. State: open.

A sweep of 22,000 seeds and four experiments on real processes found no lost key and no wrong value, and explain most of the earlier results that might have been one.

All ran on one shared machine, with builds that had debug assertions.

## The sweep

It played 16,000 seeds from 91000000, and 6,000 with reshapes from 1000091000000, on a9f41f23. Of those, 25 failed.

|seeds|how|cause|
|---|---|---|
|16|`restore --lost` is refused for lack of hosts.|[1451](1451-a-restore-waited-for-hosts-that-were-there.md). Five were read, and all had stand-ins in halted stripes.|
|6|An answered message misses a subscriber that stays connected.|Five had a firewall that rejects. In two of those for certain, the broker took a node that the map called dead to have ended. In 91005885 the subscriber's node had joined 0.3 ms earlier.|
|1|A controller panics.|[1452](1452-a-death-beside-a-stopping-node-crashed-the-controller.md).|
|1|A full cluster of ten hosts does not repair two deaths.|[1416](1416-room-for-whole-lanes.md).|
|1|A status calls served keys refused.|The firewall of [1455](1455-silence-in-a-standstill-is-only-a-doubt.md).|

After 1451 to 1455, 7,500 more seeds had two failures: one missed message, and one repair that found no host. Another 3,300 on d9caf53c, of which 800 had reshapes, had none.
No history failed the check of linearizability, so the one seed of [880](880-roll-calls.md) that did has not recurred. Its build was not kept.

## Results that might have been a loss

|result|what was tried|verdict|
|---|---|---|
|socket.io saw repeated messages ([1040](1040-a-separate-check-of-the-second-release.md)).|ioredis published 139,747 messages through 23 kills, while its writes to sockets were counted. It sent 115 twice, 33 arrived twice, and none more often than it was sent. With its resend off, none of 268,421 did, through 25 kills.|The library's resend.|
|The judge called elements of queues lost (1040).|Four episodes of `queues`, three at once on one core, with 400 s to empty a queue in place of 40.|Every element was accounted for. Four episodes do not rule a rare loss out.|
|Keys were never read back on 240 machines ([1075](1075-240-machines-again.md)), and five messages were counted as missed ([972](972-ten-real-hosts-again.md)).|Nothing. Only counts were kept, and the machines are gone.|Still unexplained beyond what those entries say.|

## Outages

|outage|what was tried|verdict|
|---|---|---|
|Blocked clients heard nothing after a cut.|[1457](1457-a-reply-waited-for-tcp-after-an-outage.md).|TCP's wait between resends. The fix was undone.|
|One `kill -9` took 1.38 s ([962](962-owners-stay-while-stops-are-brief.md)).|Twenty kills among eight hosts at 4+2, under twelve writers.|Not reproduced. The longest gap between a writer's saved writes was 0.43 s.|
|A restart with no spare host gives a few `UNCERTAIN`.|Ten restarts of a second among six hosts gave 33. Each was sent within 20 ms of the kill, and answered about 0.3 s later.|As designed. Those writes were in flight when their parity's place fell vacant, and were retracted.|
|Keys are out for 5 to 20 s on starved cores.|The four starved episodes had outages of 6 to 20 s. In the two whose logs were read, the pod counted as congested from its first seconds, and a paused host was replaced only after 10 and 14 s.|The wait for a silent node in a congested pod. Not changed: a shorter one replaces living nodes, whose rebuilds add to the load.|
|Keys waited 9 s on 960 nodes ([1073](1073-960-nodes-get-through.md)).|Nothing, since it needs the whole machine.|The same wait would fit, which is only a guess.|
