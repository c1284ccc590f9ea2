# 753 Torture judges memory from outside the node

Subject: testing. State: current.

Torture also holds each node to a bound that it works out from the controllers' map and its own writes.

**Problem.** The memory was the kernel's figure, but the bound came from the node: its lanes, raw data and clients, and since [511](511-lanes-between-two-reports.md) its `peak_lane_bytes`.
An audit noted that this relaxed the check after a failure whose cause was never proved. A node that counted a leak among its lanes would pass.

**Options.**

|source of the lanes' size|verdict|
|---|---|
|The reports, without the peak|It still takes the node's word, and misses lanes that a stand-in holds for under a second.|
|The files or mappings of the process|A leaked lane would raise its own bound.|
|`status`, polled|It misses short stays too, and costs a process for each sample.|
|**A status before each episode, and the controllers' logs during it**|A controller logs every lane that it gives before it sends the map, so none is missed.|

A data lane is allowed 1.06 times what the load may have had in its slots in the last 20 s, and 16 KiB. A parity lane is allowed as much as the longest data lane of its stripe.
A node's lanes count for the episode in which it had them and for the next, which covers what a replaced node keeps.

**Both bounds apply.** The outside one is looser, since it counts on no compression, and on the largest value that each key was ever sent. So the old check stays as it was, and a node's word can now only count against it.
The outside one also judges a node that has not joined, or does not report, which nothing did before.

|run, on a busy machine|of the outside bound|of the reported bound|
|---|---:|---:|
|8 nodes with state directories, 16 MiB, 50 s|66%|79%|
|12 nodes with state directories, 128 MiB, 5 minutes of 511's seed at 4,000 requests a second|80%|95%|
|8 nodes patched to leak 2 MiB a second, and to add that to `peak_lane_bytes`|**102%, failing after 18 s**|65%|

**A false alarm.** Two runs with planted bugs then failed for memory, at 65 MiB against 52. In a repeat, the node was in the middle of its panic, and had mapped the program's debug information for a backtrace.
The reported bound had never judged a node's last second. Those runs now ask for no backtrace.

**What is left.** The cause of 511's failure is still not proved. An excess that a node hides, and that is smaller than the gap between the two bounds, goes unseen.

**Test.** `a_node_that_takes_too_much_memory_is_caught_without_its_own_reports`.
