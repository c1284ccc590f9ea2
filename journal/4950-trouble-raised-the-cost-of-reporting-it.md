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
|Nothing told a report's age.|Each node asks for the time once a second, and gives its own. That shows how far its connection has fallen behind. A report that is a second old accuses nobody, and while most are that old, nobody is called silent or cut off.|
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

RESULTS

## What it costs

In a cluster of 1,000 nodes, the ninth piece of news in a row waits up to 100 ms. Each step of a failover waits up to 2 ms for the next read, where it was 0.25. A dropped heartbeat takes its longest wait with it, so a controller that is behind knows of fewer hiccups.

**Tests.** Those of `controller-server/src/reports.rs` and `node/src/report_pacer.rs`, `a_node_reports_the_heirs_of_its_own_halted_stripes_only`, `old_reports_cost_no_lane_until_the_controller_has_caught_up` and `a_stall_is_no_older_than_its_node_says`.
