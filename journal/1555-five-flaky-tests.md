# 1555 Five flaky tests

Subject: testing. Kind: bug. State: current.

Three of five flaky tests failed again on starved cores, and one of those is mended.

**Method.** Two loops of each test ran at once on three cores for 13 minutes.

|test|failed|cause|change|
|---|---|---|---|
|`a_stopping_node_reads_a_long_pipeline_before_it_leaves`|20 of 215|It took `MOVED` to mean that the node had left. Since handovers, a node with a spare host says that after about 40 ms, and stays. The test raced 3 MB against those 40 ms, where it was written for 1.4 s.|Its cluster has no spare host, so the node stops with its lanes.|
|`cheap_requests_go_ahead_of_a_crowd_that_only_looks_cheap`|1 of 24|It counted the hogs ahead of a `PING` by an `INFO` behind that. By the code, a new connection's `INFO` is predicted from the slowest recent one, in real time, so one preemption queues the next among the hogs. The one failure was not traced further.|None. Taking the lower of that count and the replies that had come with the `PONG` was tried. A second reader (a model) found it looser, since replies can be written late, so it was undone.|
|`two_nodes_die_beside_a_slow_one_and_no_key_is_lost`|2 of 28|The slow node was not named in 60 s, before any death. A peer is late only at three times the median wait, and the controller saw congestion or full links at other hosts. To name nobody then is a promise.|None. Starting the wait again if most nodes had lacked a core was tried. The same reader found that a change of timing for an inferred cause, so it was undone.|
|`nodes_that_stop_together_leave_together`|0 of 376|It once chose a node that had only parity, which was mended before 0.2.0. By reading, its `PING` could also be answered one turn before the signal was seen.|It sends two.|
|`a_nearly_full_cluster_takes_new_keys_while_a_paused_parity_node_takes_its_lanes_back`|0 of 2|Still unknown. Each run took about seven minutes.|None.|

Predicting costs from CPU time would spare that `INFO`, but would cost a system call for every command that is not `Fast`.
