# 3700 A check of drains, dying fronts and stored writes

Subject: testing. State: current.

No saved write was lost and no read was stale. But a write that its client had given up could undo a later one in two ways, and a gateway closed clients that had only sent `UNSUBSCRIBE`. Those are mended. **Neither the 200 faults nor the hour of torture passed here.**

**Problem.** [The last check](3450-a-check-of-fronts-journals-and-eviction.md) ended with two drains that gave `UNCERTAIN`, whose records were lost, and a judge that excused a dead front's last write. Nobody outside had tried rebuilds on bad links, and the test of 200 faults had last failed on timeouts.

**Method.** Someone who wrote none of the product's code (a model) added eleven episodes to [the recorded check](../tools/promises/README.md), and ran the other outside checks once each. All of it shared eight cores of a machine whose load was three to twelve times its 32 cores, so no time here is a measure of speed.

## On b1045864

|check|result|
|---|---|
|Six libraries through 200 faults|**Failed.** None of 1,004,771 calls was wrong, but one got `EOF`: see below. Jedis had no timeout, at a load of 100 to 175.|
|The cases of the audit, of overload and of broken links|17 of 17, with five whose set-up had failed last time.|
|No guard harms a client in calm|14 of 14.|
|Joins and drains beside fronts|19 episodes, and no `UNCERTAIN`. It was [found by reading](3550-a-former-owner-asks-for-the-cut.md) instead.|
|Rebuilds of 25 MB a node, with one or two deaths|4 of 4, three of them on lossy, long or thin links. Each scrub was sound, and no key was out for over 0.6 s.|
|`ride-only-unsent` planted|Caught in the first episode, six times.|

These are the calls that ran twice or were undone, with go-redis, redis-py and ioredis at their defaults. The other two columns are of an earlier study, on another machine. No watch was lost.

|fault, and how many|b1045864|0.3.0|Valkey 9.1|
|---|---|---|---|
|`kill -9`, 5|3|36|0|
|a pause of 5 s, 5|0|5|19|
|a partition of 8 s, 5|8|17|164|
|a planned restart, 5|0|0|0|
|the clients cut off for 8 s, 3|0|0|96|
|outages of 1.2 to 3 s under the guide's redis-py, 8|0|0|77|

## Finds

|found|how|state|
|---|---|---|
|A gateway closed a client with no subscription when a node died, even in mid-write. valkey-go sends `UNSUBSCRIBE` whenever it frees a dedicated connection, and that opened a subscriber's link for good.|Fault 73 of the 200. By hand, two deaths closed 8 of 32 such clients, and none of 32 others.|Mended: none of 32 is closed.|
|A dead front's write undid a later one.|`fronts-die` delays a front's packets and kills it: 19 and 15 times in two runs, where chance had shown it once.|[Mended](3500-a-write-that-outlived-its-front.md). The judge no longer excuses it.|
|A write undid a later one though its front had seen the client close. The client was then cut off, so the probe got no reset, and silence counted as presence.|`fronts-late` 3417, once, with the first cure in place. `fronts-unheard` was then written for it, and showed it 11 times in one run.|[Mended](3505-a-lost-probe-passed-for-an-answer.md). Three runs have passed since.|
|Just after a join, go-redis's `WATCH` of a slot with fronts waited 1.5 s and got `TRYAGAIN`.|`game-fronts` 2005.|Open.|
|A watch waited for over a second, which is the guide's timeout, within 0.8 s of a host's planned restart.|`game-fronts-mix` in three runs of four, and `game-mix` in its one.|A known issue.|

One failure was not the product's. In `fronts-drains` 3001 a node stopped cleanly on a signal that the check had not sent. Process ids wrapped within minutes on that machine, so the guess is another program's `kill`.

## As the work landed

These ran on builds with debug assertions.

|what|episodes|result|
|---|---|---|
|A former owner that asks for the cut|20 of drains and their cancels, half of them amid faults|All passed.|
|The order of forwarded writes|23 with fronts, in 10 of which fronts were killed again and again|20 passed, with those 10. The others are above.|
|`WAITAOF` at nodes, fronts and a gateway|28 power cuts, each just after a fault|All passed, with 15,974 confirmations. `stored-after-saved` planted was caught at once, in 152 keys.|
|A standby|15 promotions, while its own nodes were killed or emptied|All passed.|
|Nodes that rest behind a sentry, forced on in 16 nodes|10, of most kinds of fault|All passed.|
|The new pacing of rebuilds, and others|12, with the roll from 0.3.0|All passed.|

**The judge's own trap.** After a power cut, it treats recent writes as uncertain, and an uncertain write may take effect at any later time. An older value could then have explained the loss of a stored one. So every write before a key's last stored one now stays certain.

**A mistake of the check.** Its summary had no line for P73, so an error in a planned stop failed its episode but not the whole run. It has one now.

## The 200 faults again

On 7edd9982, with debug assertions, none of 843,320 calls was wrong, and the `EOF` was gone. But it **failed**: Jedis at its defaults timed out 27 times at the gateway, after 2 s.
None came in the first 160 faults. They began within a minute of a full CI, a second torture and three episodes starting on the same cores, which was partly my own doing. A reshape also ended just then, though the first run had the same one. So starvation is likely, here and for the earlier 22, but not proved. It was not run a third time.

## Torture

|build|seed|length|faults|result|
|---|---|---|---|---|
|debug, with the final `crates/stripe`|162179|36 minutes of 60|883|**Failed** on memory. All 19,126 histories were linearizable.|
|release, 8c3de26b|130801|22 minutes|398|Passed.|
|release, 8c3de26b, with I/O threads|131600|19 minutes|424|Passed.|

A node that had been killed in a drain was started five minutes later on its old directory, of 19.6 MiB. After 0.2 s, before it had any map, it took 51.3 MiB, and the bound for "no lanes" was 44.1. It must keep those lanes until it has a map. By hand, such a node freed them within 0.3 s. So the bound that torture works out was wrong there.
Someone else changed that bound, and began the hour again with the same seed, on the release build, which flips no bits. That run ended after this entry was written.

## The last check

The release build of 8c3de26b played 61 episodes, with 19.3 million requests. **No write was lost or doubled, and no answer was wrong.** 56 passed. Nodes of 190 MB stayed within 1.61 times their data, and the roll from 0.3.0 passed.
Of the 66 promises that get a verdict, 62 held, P64 was not tested, and P3, P57 and P73 were broken.

|episode|breach|cause|
|---|---|---|
|`game-mix` 5017|P73: two watches timed out just after planned restarts.|The known issue above.|
|`game-fronts-mix` 5000|P57 and P73: timeouts of 1 s after hosts had returned. One such write was refused as a repeat 42 s later.|Probably starvation: threads waited for cores all of that time, and the check itself stalled for 1.6 s.|
|`game-moves` 5205|P57 and P3: `TRYAGAIN` in a drain, and a key out for 5.9 s.|Probably starvation, likewise. The controller called the pod congested.|
|`messages` 5206|P3: keys out for up to 9.3 s after a death and pauses.|The same.|
|`eviction` 5023|None. It could not be set up, since too few keys were evicted in two minutes.|Probably starvation. A smaller cluster was filled, and passed.|

None of these was run again on quiet cores, since there were none.

**Not tried:** `restore --match`, a standby's lag, or its primary's reshape or flush; a bucket; fronts at their real threshold; rebuilds of more than 25 MB a node; a controller with thousands of nodes; and the new commands, which the load does not send.
