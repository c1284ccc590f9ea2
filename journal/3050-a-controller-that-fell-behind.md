# 3050 A controller that fell behind

Subject: map. State: current. Kind: bug.

With 4,000 nodes, a controller that was short of CPU time fell minutes behind its sockets, took every node for well, and replaced nobody. Each cost that grew with its own lateness is now gone.

## How it was found

`phantoms` shows a real controller thousands of nodes with no data. On a machine that was busy with builds, the controller of 85a6a371 answered a question after 60 s, and later after 165 s. A silent host had no heirs after 90 s. Its heartbeats still seemed fresh, since old ones kept arriving.

Four things fed each other.

|cause|mended by|what showed it|
|---|---|---|
|Each message was one event, and a turn of the loop took at most 4,096. So a backlog cost as much for each message as calm did.|All that one read brings is one event.|The backlog grew by over half a second in each second.|
|A heartbeat that the controller read late was recorded as a hiccup of its host. Each length was an entry of its own, kept for 20 s, and each review read them all.|A hiccup is dropped if a longer one of the same hosts will outlast it. No estimate changes.|`TroubleEstimator::update` took 11% of the core, and then 2%.|
|Those hiccups also raised every pod's timeouts to 3 s. One long plan was enough.|The CPU time that the thread has used since it last read is taken off each lateness. Time for which it was kept from running still counts, as a sign of a crowded machine.|Heirs came after 3.0 to 3.7 s whenever a roll call had failed.|
|A heartbeat that ended a silence passed over every node's suspicions.|An index from each peer to its accusers.|See below.|

**A wrong guess.** The first cure for the last of these was to pass over only the nodes that had a suspect, which in calm are none. 4,000 real nodes on starved machines then showed that in trouble they are all, and that all keep ending silences. That took 55% of the controller's core, and it never caught up.
The phantoms had no such state, so they got the order `storm`: each host pauses for a third of the time, and each node reports five stalled peers.

|in that storm, on a busy machine|longest wait for the controller's answer|recording heartbeats|
|---|---|---|
|a pass over the nodes with suspects|3.7 s, and 4.2 s after its end|36% of the core|
|the index|0.29 s|6.5%|

The same run on real machines had the controller call its store unreachable, though etcd was idle. A call takes several tasks' turns, and each waited behind 4,000 connections. The store now has a thread of its own.

## Reading in batches

A controller with time to spare wakes for every heartbeat, and waking costs several times as much as the heartbeat. So above 400 nodes its thread sleeps between reads, for 0.25 µs a node. That adds at most 1 ms to each step of a failover at 4,000 nodes. Its gain was not measured alone.

A thread for the sockets was not built. It would keep heartbeats from waiting behind a turn, but saves no CPU time, and the turns have become short instead.

## What is left

- In the storm the controller still takes a whole core, half of it for reviews of 20,000 stalled links. It keeps up, but has turns of 0.3 s.
- 4,000 real nodes, with TLS and three controllers on etcd, never became calm in five tries. A whole pod shared each virtual machine, and a quarter of those lost 25 to 60% of their time. With the index, recording heartbeats took 0.7% and the profile was flat. But the controllers stayed at 1.1 cores, stalled for 0.2 to 0.7 s, and called 1,076 nodes silent. `status` never answered within its 2 s, since its handshake waits behind the nodes' tasks. The next step is to read and decode on several threads, with operators on one of their own.
- Forming a cluster of 4,000 nodes is one turn of 2.6 s or more.
- When 4,000 nodes dial at once, about 3,000 are turned away and dial again, since the port takes 1,024 unfinished connections.
