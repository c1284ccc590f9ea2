# 3601 A roll call as the network fills

Subject: failures. State: current. Kind: bug.

A pod whose hosts are all stalling no longer gives a host's keys away after a roll call.

## The problem

`searches_for_relays_do_not_keep_a_network_full` had been [given a lighter load](3405-what-the-whole-suite-found.md). With its own, 4 of 20 schedules failed, and the searches were to blame in none.

- In one, a living host lost its data lanes, and the simulator then aimed most requests at one of them, which filled its node's link. Two more had such a verdict, and passed.
- In three, a `DEL` had no known outcome. [3101](3101-a-sick-relay.md) traced that to the guard against repeats: the client had given up the same bytes during the overload.

The verdict showed in the map 3.4 s after the links had filled. But it was made after 0.28 s, by a roll call, and its votes took the rest. The host had the pod's longest queue. By then it took three hosts to explain the pod's hiccups of 123 ms.

## The rule

A stopped host keeps its data lanes until the usual timeout, if its pod has had such hiccups of 0.1 s or more in the last 4 s. That is what a pod with two brief stops does already. Its parities still go at once.

|rule|schedules in which a living host lost its keys|
|---|---|
|as it was|3 of 20|
|Heartbeats that come in bursts from a prompt node show a queue, so congestion is seen 1.4 s sooner.|3 of 20|
|That, and no finding counts in a congested pod.|2 of 16|
|The first, and the rule above.|0 of 32|
|**The rule above alone.**|0 of 32|

The two wrong guesses took the time of the map's change for the time of the verdict. Both are deleted.

## The test

It has its old load again, and now also requires that no key changes its owner. It leaves out a write only if that got `UNCERTAIN` within a second, and its own client had given up the same write to the same key, since the node must refuse that.
