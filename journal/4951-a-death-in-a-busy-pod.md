# 4951 A death in a busy pod took ten seconds to notice

Subject: failures. Kind: bug. State: current.

**Found by** the runs on real servers (k89: [3200](3200-one-pod-beside-valkey.md), [3651](3651-a-pod-of-24-servers.md), and 240 servers, whose pods were congested for 98% of the traffic).

## The cause

A silent node was judged by two things: the controller heard nothing, and two peers had a stalled link to it. Under congestion both are true of living nodes all the time, so the wait was 10 s ([030](030-overload-without-a-cascade.md)).
A heartbeat names only the peers that a node misses. Nothing said that *nobody* heard the node, which is what tells a death from a queue.

## The options

|option|verdict|
|---|---|
|A shorter wait.|It replaces living hosts, whose rebuilds add to the load.|
|Count the heartbeats that name the node, and take any peer that does not as having heard it.|A peer may not have tried, or its own heartbeats may be seconds late. With a tenth of the hosts robbed, some peer would always acquit the dead.|
|Closed ports and resets.|Already used. A host that has lost power gives neither, and nor does a stopped process.|
|A roll call.|It waits for one witness, and for nodes whose answers may be queued for seconds.|
|**Ask the whole pod when it last heard the node.**|Built. An answer is as fresh as its question, and one that does not come counts for nothing. Any byte counts as hearing, so a host whose packets wait for seconds is still heard.|

[The design](../docs/design.md#canvasses) has the rule. Its parts:

- **A few links may have heard the dead.** A stopped process's kernel goes on resending, and a robbed witness reads late. So one link in eight is allowed.
- **The pod's other links are the control.** If a share p of them is stalled, n silent links are chance with p to the n. That must be under a millionth. Where most links are stalled, no finding is possible, and the wait is 10 s as before.
- **A pause cannot be told from a death**, by anyone. So the pod's own history sets the length: its nodes' pauses, and the silences that hosts have come back from. One host's history counts only for itself, or a single robbed host would put off every death in its pod.

**A wrong guess** was that a saturated host should always have its 3 s. In the second trial the victim was saturated by the first death's rebuild, and took 3.5 s. The reason for that wait is a queue that forms at once, and a congested pod has its queues already.

## Measured

Twelve hosts in namespaces, on four busy cores. Each may send 1,500 packets a second, and clients offer 12,000 requests. A robbed host has a third of the packets, and eight times the queue. One host is stopped, and another 8 s later, during the rebuild.

|nodes a host, queue, robbed hosts|the new map is stored after (s)|
|---|---|
|2, 200 ms, 2|1.77, 1.83|
|4, 100 ms, 1|1.34, and the 3.53 of the wrong guess|
|the same, with the final rule and a load of 70 on the machine's 32 cores|2.11, 1.83|

No other host was called silent or cut off in any run. The finding came after 1.15 to 1.9 s, and the vote took 0.15 to 0.3 s in those queues. The 2.11 followed pauses of 0.3 s on three hosts, as the cluster started.

## What it costs

A living host that sends no byte to any peer for 0.75 s is now replaced in a congested pod, as it is after 0.5 s in a calm one. Its lanes stay as layers. While some node of a troubled pod is unheard, each node of that pod answers each controller up to five times a second.
The question and its answer are new in protocol version 5, so a pod in which over a third of the nodes run 0.4.0 still waits 10 s. Each frame that a node receives costs one more store.

**Tests.** `a_silent_node_of_a_congested_pod_is_replaced_within_two_seconds`, `hosts_that_come_back_from_silence_make_a_congested_pod_wait_for_the_next` and `a_node_that_nobody_hears_keeps_its_lanes_while_its_peers_hardly_hear_each_other`. One seed in eight has a finding.
`congestion_costs_no_lane_and_halts_no_stripe` paused nodes for 5 s, which no controller can tell from their death. It now holds up a node's heartbeats and most of its links instead, and the old script still runs with nodes that do not answer a canvass.
