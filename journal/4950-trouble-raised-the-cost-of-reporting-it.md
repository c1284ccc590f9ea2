# 4950 Trouble raised the cost of reporting it

Subject: map. Kind: bug. State: current.

**Found by** the run on 240 servers (full-3), and earlier with 4,000 nodes (k60, [3202](3202-four-thousand-real-nodes.md)).

## How it showed

A controller got 13,000 packets and 2 MB a second in calm, 68,000 and 25 MB in a storm, and 74,000 and 76 MB after a rack had died. All three were full. Once the clients had stopped, they called 13 well hosts silent or cut off.

`phantoms` has a new order, `flood N HEIRS`, and shows it with 960 nodes. Given a third of a core, the controller had 636 MB unread in its sockets after 18 s, and then took 17.5 s to answer a question. The heartbeats that it read were that old, and seemed fresh.

## The causes, and their fixes

|cause|fix|
|---|---|
|Each new stall sent a heartbeat at once, even for a link to another pod, which no heartbeat names. Each overdue answer sent a report.|Only links that are reported count. A node has a burst of 8 early reports of each kind, and then one in 0.2 ms times the members. So a cluster of any size sends a controller at most 5,000 of each kind a second. News that must wait goes with the next tick.|
|**Every node named the heirs of every halted stripe in the cluster**, in each heartbeat. The rise from 25 to 76 MB came in the second in which 15 stripes halted.|A node names only those of stripes in which it has, or has kept, a lane. No other word was ever used.|
|A connection was read 1 KB at a time, and every report in it was decoded and handled.|All that waits is read at once. Only the newest report of each kind is decoded.|
|Nodes of 0.4.0 go on flooding.|A connection that keeps bringing reports is read once in 40 µs times the nodes, and in 40 ms at most.|
|A stall's age was the time for which the controller had known of it. Read slowly, a stall of 3 s lasted 10.|It is never older than its node says.|
|Nothing told a report's age.|Each node asks for the time once a second, and gives its own. That shows how far its connection has fallen behind. A report that is a second old accuses nobody, and while most are that old, nobody is called silent or cut off. That puts a verdict off for 30 s at most.|
|A review goes over every stalled link, every 20 ms.|Reviews are 20 µs apart for each such link, and 100 ms at most.|

## Options for a report's age

|option|verdict|
|---|---|
|A time in each heartbeat.|Nodes of 0.4.0 have none, and they are the ones that flood.|
|The round trip of the time's exchange.|A node leaves out an answer that took over 2 s, so a missing one says too little. It is used only as an upper bound, for a clock that has stood still.|
|The controller's count of unread bytes.|The backlog may be in the nodes' sockets, behind the controller's full link.|
|**The node's clock in its request for the time.**|Taken. Clocks may differ by an eighth, so a lasting delay is forgiven after eight times its length. That also keeps a slow path from putting every verdict off for ever.|

One longer sleep between the loop's reads would have bounded the flood too. By arithmetic it would have held up each vote for 16 to 48 ms, so each connection has its own limit.

## Measured

960 phantoms and one controller, six to ten seconds each, on a busy machine. The earlier build is a release build. The later one has debug assertions, which cost it a pass over all members in each review. One run each.

|case|messages and MB a second|before: cores, MB unread, longest answer|after|
|---|---|---|---|
|calm|12,700, 0.8|0.39 (under `perf`), 0, 60 ms|0.24, 0, 38 ms|
|two hosts die each second|14,400, 0.8|0.80 (likewise), 0, 159 ms|0.67, 0, 72 ms|
|`storm 5`, `flood 7 90`|35,000, 37|0.98, 0.9, 286 ms|0.98, 1.3, 145 ms|
|the same on a third of a core|35,000, 40|0.33, 234, 4.8 s|0.34, 8.6, 0.57 s|
|then the flood alone|72,000, 75|0.33, 636, 7.6 s|0.33, 7.7, 0.43 s|
|then calm|12,500, 0.8|0.33, 556, 17.5 s|0.34, 0.2, 0.31 s|

These phantoms flood as 0.4.0 does. Nodes of this release send at most 23,000 messages a second among 960, and hardly any heirs.

**In calm** the profile is flat. Reading sockets had 22%, two thirds of it for the kernel's acknowledgements, and sleeping and waking had 15%. The idle plan had 8%, sending 9%, and reviews 10%.
So the sockets are now read every 2 ms in place of 0.24, calm reviews are 192 ms apart in place of 50, and the answer about the time serves as the keepalive. What is left is mostly the cost of 13,000 packets. Only [sentries](3052-a-sentry-for-each-host.md) would lower that, and they notice a hung node later.

**A change of the map** costs the controller about 50 ms at 960 nodes and 2,730 stripes. The plan has half of that, a third of it in `Placement::of`. Sending the change has a quarter, and storing it a seventh. Routine changes are batched for 116 ms, and that is not changed.
It costs a node about 1.4 ms, as measured on one real node with no keys among the phantoms. At eight changes a second, that is 1% of a core.

## What it costs

In a cluster of 1,000 nodes, the ninth piece of news in a row waits up to 100 ms. Each step of a failover waits up to 2 ms for the next read, where it was 0.25. A dropped heartbeat takes its longest wait with it, so a controller that is behind knows of fewer hiccups.

**Tests.** Those of `controller-server/src/reports.rs` and `node/src/report_pacer.rs`, `a_node_reports_the_heirs_of_its_own_halted_stripes_only`, `old_reports_cost_no_lane_until_the_controller_has_caught_up` and `a_stall_is_no_older_than_its_node_says`.
