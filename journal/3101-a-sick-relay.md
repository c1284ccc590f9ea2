# 3101 A sick relay

Subject: failures. State: current. Kind: bug.

A late answer through a relay is held against the peer only if the relay itself is prompt, and links leave a relay that is put on probation.

## The problem

Two hosts had four cut links each, and a third, through which some of those went, was stopped for 40% of its time. One of the two [followed it into probation](2960-an-attempt-to-break-overload-and-restarts.md), and searches went on choosing it as a relay.

## The fix

A node whose detour is late pings the relay in each tick. While the relay is late too, the node forgets the peer's misses, and reports its longest wait as one for the relay.
When the map puts a relay on probation, its detours are closed. The first two rounds of a search leave such nodes out.

## What failed

|try|result|
|---|---|
|Forget only the misses.|The relay was not named at all in 8 s. The waits on the detours still counted as hiccups of three hosts, so its own seemed ordinary.|
|Charge every long wait on a detour to the relay.|A lossy host's links take detours, so its waits were charged to healthy pairs. Beside a stopping host it was not named in 5 s.|
|Report no wait on a detour.|After a full network most links are on detours, so the pod never seemed congested. `searches_for_relays_do_not_keep_a_network_full` then failed in 7 of 16 schedules.|
|Charge the relay only while it is late.|That script failed in 2 of 12, each time because the last queue to drain got its sound host put on probation.|
|Also, a node that [has seen queues at several hosts](2851-a-storm-of-detours.md) reports no misses until its caution has faded.|Built. No schedule of 16 failed by a probation, though one still had one.|

## What is left

That script still fails in 3 of 16 schedules, by one or two writes of 300. In two, a client sent the same bytes as a write that it had given up during the overload, and got `UNCERTAIN` from [the guard against repeats](1031-a-write-that-comes-again-after-a-timeout.md), as it should.
In the third, one node kept a client waiting for 0.28 s, twelve seconds after the network was freed. That was probably the cause which later failed the script's own schedule, with and without these changes.
A host was taken for silent in the overload, and the simulator then turned three fifths of all requests to one of its lanes, for good. Those alone filled that node's link. The script now spreads the load again before it measures, and its limits are unchanged. The guard against repeats can still fail it in other schedules.
