# 880 Roll calls

Subject: failures. State: current.

A peer's overdue lease answer prompts the controller to call the accused host's roll, so a silent host loses its parities in about 45 ms and its data lanes 80 ms later.

## The problem

Only the dead host's own keys had ever been timed. But every write waits for its parities, so a silent host with 5% of the keys stalled 30% to 40% of a small pod's requests for half a second.
*Pod time lost* is the number of requests that take over 20 ms, divided by the pod's rate. It was 560 to 770 ms, against 120 ms for Valkey with two replicas and a timeout of 0.5 s.

## The options

|option|verdict|
|---|---|
|A shorter timeout on heartbeats|Not built. They come every 100 ms, and ten times as many would load the controllers in calm.|
|Two peers' reports of an answer that is 25 ms overdue are the verdict.|A prototype. It lost 38 to 58 ms of pod time, but left eight of 2,000 seeds stuck, and had fixed thresholds. Its only check on the peers was 25 ms since the last heartbeat, which is true of any node three times in four.|
|Replace owners as early as parities.|The prototype lost 2,155 ms among noisy hosts and gave 37 `UNCERTAIN`, against 932 ms and none with owners 100 ms later.|
|**One peer's report is only a hint, and the controller asks for itself.**|Chosen. It costs two round trips more, and about a dozen small messages an alarm.|

The call has three safeguards that the reports alone lacked. *Controls* on other hosts show how promptly the pod and the controller run at that very moment. The witness is asked again at the end, so a controller that was itself stalled, or that only lost its own path, finds nothing.
And a peer is overdue only if it has acknowledged nothing at all, since a queue delays answers and does not stop them.

A whole host of several nodes gets 18 ms. One node can be in a turn of 50 ms, so it gets 100 ms and four times its pod's longest hiccup of the last 20 s. On a crowded machine that is over the usual half second, so the quick path switches itself off.
A node that uses half a core is never the only evidence.

The map does not call a node away while only its parities are replaced. If it did, that node would refuse the next write on each of its connections, for an alarm that no client need see.

## The prototype's stuck seeds

The prototype is not in the history, so those seeds were not replayed. The causes are read from its code and its recorded results.

- In six, a probation of a fixed 30 s had not ended. A starved host is now marked through the ordinary probation, which ends after 4 s of good behaviour, and doubles with each relapse.
- In one, with 6.6 ms of latency, alarms never ceased and layers piled up. The 25 ms did not follow the round trip, and a verdict stayed open to more nodes. Now each wait grows by four to six usual waits, and only a whole pod acts, so a stop adds no second layer.
- One was at 2+3, and is unexplained. That code is now refused.

Seeds now have noisy, starved and lossy hosts. About one in seven has a stop found by a roll call. Of about 1,800 seeds over several builds, one failed: it had no roll call, and its history looked linearizable.

## Measured

Ten hosts of two nodes at 6+2 ran in network namespaces on four cores, with load and links of 3.4 Gbit/s both divided by 20. The client is ideal: it asks other nodes every 5 ms whether a waiting request's slot has moved. It checks every read.
Eight such pods ran side by side on a virtual machine of 32 cores, whose host stole time in two of the three rounds. Cells are the range of one to three runs of release builds. No answer was wrong.
The later build had an owner's grace of 100 ms and spans of 8 pages, a little before 13951b7b.

|fault|longest wait: 0.1.0|then|pod time lost: 0.1.0|then|
|---|---|---|---|---|
|a silent host|0.61 to 0.84 s|0.23 to 0.25 s|687 to 2,299 ms|57 to 140 ms|
|two|0.73 to 1.02 s|0.30 to 0.31 s|5,764 to 9,127 ms|601 to 1,062 ms|
|a pause of 5 s|0.58 to 0.78 s|0.28 to 0.30 s|1,126 to 2,558 ms|389 to 614 ms|
|`kill -9` and a restart|0.19 to 0.31 s|0.28 to 0.31 s|43 to 125 ms|38 to 101 ms|
|a random host stops four times a second|0.56 to 0.59 s|0.45 to 0.56 s|1,539 to 1,638 ms|1,509 to 1,943 ms|
|a silent host of one node||0.35 to 0.43 s||83 to 149 ms|

Parities were replaced 41 to 70 ms after the stop, and not the 30 ms of the simulator, since four shared cores have that much jitter. For hosts of one node it was 184 to 229 ms, because loading the keys had left hiccups.

The last build, b6a89a72, ran on four cores of a shared machine under heavy load, once each unless two figures are given:

|fault|longest wait|pod time lost|read p99 in the rebuild|protected after, over the links' floor|goals|
|---|---|---|---|---|---|
|a silent host|0.16 and 0.23 s|57 and 61 ms|11.9 and 10.1 ms|9.5 s, 2.1x|0.2 s, 50 ms, 8 ms, 2.5x|
|two|0.25 s|533 ms|15.6 ms|22.2 s, 2.1x|0.25 s, 150 ms, 15 ms, 2.2x|
|a silent host, with no limit on the links|0.22 s|89 ms|15.4 ms|6.4 s||
|a pause of 5 s|0.20 s|119 ms|||0.2 s, 30 ms|
|`kill -9` and a restart|0.23 s|55 ms|||0.2 s, 20 ms|
|starved|0.26 s|199 ms|||500 ms|
|lossy|0.85 s|748 ms|||1 s, 300 ms|
|noisy|0.62 s|1,845 ms|||1,000 ms|

So only the starved host met all its goals. Over half of the pause's loss came after it, at the node that had woken, probably while the lanes that had been rebuilt meanwhile were moved home.
That lossy run was far worse than the earlier four, and its logs were not kept. A rolling restart lost 379 to 665 ms in the earlier runs, against a goal of 130.

## What failed

- **An open `WATCH` of ioredis was lost.** The recorded check found that in four episodes of four, with pauses of 200 to 450 ms and no death. ioredis refreshed its map, closed the connection that had the watch, and sent the transaction to the heir.
  An owner whose clients have ever used `WATCH` now waits the usual timeout. Its parities still go at once.
- **Noisy hosts gain nothing.** The prototype's 932 ms was not reproduced. Most of those stops are over within 80 ms, and then a replacement and a return cost as much as they save: each stalls its stripes for 15 to 40 ms while twenty nodes apply the map on four cores.
  The next step is to make a change of the map cheaper, and not to act sooner.
- **A parity's ping of an owner that had stopped renewing put an overloaded node on probation.** Nobody had timed such a node before, unless its pod had parity nodes. A node whose clients' traffic is twice its pod's median now counts as busy.
- **A killed parity was first replaced after 20 ms.** A supervisor has it back in about 40 ms, so that only added a return. It is now 60 ms, and the heir waits 0.25 s before it fills, so a restart still costs no rebuild.
- One fresh cluster in five answered `CLUSTER NODES` with "this node is cut off", since its first handshakes took over 250 ms. A link that is still opening no longer counts.

## The tests

`tools/sim/src/scripts/quick_failovers.rs`.
