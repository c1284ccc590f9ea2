# 215 A flush or a scan missed a lane that moved

Subject: clients. Kind: bug. State: current.

After any move, each connection's next sweep fails.

**How it showed.** Every master said OK to `FLUSHALL`, and a tenth of the keys were left. A full `SCAN` missed as many, with no error. A pause of a second or a join was enough.

**Cause.** Clients ask one master after another. A lane that goes from one that has yet to be asked to one that has answered, or that the client does not know, is seen by neither.

**Fix** (`commands/src/sweep_guard.rs`). Any move, anywhere in the cluster, is told to the client as an error, which clients do not answer by asking the same node again.

- A cursor carries the node's count of moves, in nine spare bits. So a `SCAN` fails on any connection of a pool, and after any wait. A `KEYS` or a flush fails if a lane moves while it runs.
- For 1 s after a move, no sweep begins. For 15 s, every node fails the first of each kind on each connection. The next succeeds.
- A client such as `redis-cli` connects anew for each try. So a warned connection that closes leaves its warning to one new connection with the same host, user, name and library.
- After any time, a node fails the first on a connection that was open when it lost a lane, or to which it last gave a map that lacks a master.
- redis-py keeps its map after `ERR` or `UNCERTAIN`, so it is also told `CLUSTERDOWN`, which makes it refresh. That alone missed keys ([475](475-redis-py-hid-the-warning-of-a-move.md)).

**A client that keeps its connections is always told.** Let it connect to every master, and then read a map with no other master. If its round misses a lane, the lane's owner by that map has lost it
before it answered, and so while the connection was open. That node fails the sweep, unless it has warned the connection since, which had the client start again.

**What a first version missed.** It warned each host once, for 15 s, and later only a connection with a stale map that had used no key since. After a join of a ninth node:

|client|then|now|
|---|---|---|
|redis-py, which tries again after each error|succeeds at the ninth try, and misses 432 of 4,000 keys|complete, after a try for each node|
|redis-py, 17 s later|no error, and misses 434|complete, with no error shown|
|plain connections, with 17 s between two masters|no error|errors from seven nodes|

**What no node can know.** Both open cases need a connection that is younger than the move. Its bytes are all that the node has, and in each case another history has the same bytes and needs the other answer:

- It comes 15 s after the move, from a slow round or with an old map. So does the first request of a client in a calm cluster, which must succeed. A longer period only moves the line.
- It comes after a warned connection of the same description has closed, from a second client. So does the first client's next try, which must succeed.
  Refusing both for the whole 15 s was tried, and closes this case. But a client that connects anew, such as `redis-cli`, can then neither flush nor scan for that long after each move, and two tests of that failed. It was taken out. Clients with different names never share a warning.

**No rule is complete, even for `FLUSHALL`.** Take masters A and B, with a new connection for each request, and this history: B is flushed, A is flushed, a lane goes from B to A, and long afterwards B is flushed.
It may be one whole round, and then a flush of B alone in a calm cluster: that must say OK, and leave A's keys. Or it may be a flush of B alone, and then a slow round: that must fail, or empty the lane.
Every node sees the same in both, so nothing that the nodes remember or tell each other can help. The last six rules below were worked through on paper, and not built.

|rejected|why|
|---|---|
|Every node warns every older connection, with no limit on time|The nodes that lost a lane are enough, and far fewer.|
|Spare a connection that has used a key since the move|A client may work on one master's keys before it asks the next. This was built, and taken out.|
|Warn a host whose last map from this node lacks a master|Clients refresh from any node. One that stops at its first error would need a try for each, for ever.|
|A node that was flushed empties a lane that arrives unflushed|It cannot tell that the round has ended. After a flush of that node alone, it deletes saved writes at any later time.|
|A flush also empties the lanes that have left since the node's last one|Whole, and it deletes nothing after the last OK. But a flush of one node deletes keys that another has held for weeks.|
|The map records a round, which ends when every master has been flushed|A lone flush or an abandoned round shifts every later one, as above. Only a timer could close it. Flushes would need a controller too.|
|Any node's flush empties the whole cluster|The only complete one. It destroys the other nodes' keys for a client that means one node, as in Redis.|
|One node's warning counts at all, so that one more try is enough|It needs a message to every node before the error. And one client's first error would use up the warnings of all others on its host, at every node.|

**Cost.** Sweeps fail for 1 s after a move, and once more on each connection within 15 s. So a client that stops at its first error may need a try for each node, or a wait of 15 s and new connections. A scan cannot end while lanes keep moving, as in a long drain.
A connection that has outlived a lane of its node gets one error for each kind of sweep, however long the cluster has been calm by then, and so does each such connection of a pool. A new client in a calm cluster gets none.

**Tests.** `after_a_move_each_hosts_next_sweep_fails_on_any_connection_and_the_one_after_succeeds` and the four after it, and `a_flush_that_a_move_has_overtaken_fails_once_on_a_new_connection`.
`each_of_two_clients_that_connect_from_one_host_is_told_of_a_move` and the three after it, `an_idle_client_whose_map_lacks_a_master_is_told_however_long_ago_that_one_came`,
`a_connection_that_has_outlived_its_nodes_lane_fails_one_flush_however_late`, and `redis_py_sweeps_a_new_master_too_though_the_application_only_tries_again`.
`known_bug_a_client_that_connects_long_after_a_move_is_told_of_it` and `known_bug_a_client_that_connects_after_its_twin_has_closed_is_told_of_a_move` show what is left.
