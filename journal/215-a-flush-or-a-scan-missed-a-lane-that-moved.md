# 215 A flush or a scan missed a lane that moved

**How it showed.** Every master said OK to `FLUSHALL`, and a tenth of the keys were left. A full `SCAN` missed as many, with no error. A pause of a second or a join was enough.

**Cause.** Clients ask one master after another. A lane that goes from one that has yet to be asked to one that has answered, or that the client does not know, is seen by neither.

**Fix** (`commands/src/sweep_guard.rs`). Any move, anywhere in the cluster, is told to the client as an error, which clients do not answer by asking the same node again.

- A cursor carries the node's count of moves, in nine spare bits. So a `SCAN` fails on any connection of a pool, and after any wait. A `KEYS` or a flush fails if a lane moves while it runs.
- For 1 s after a move, no sweep begins. For 15 s, a node fails the first of each kind from each host, and from each older connection. The next succeeds.
- After any time, it fails the first on a connection that has used no key since the move, if the last map that it gave there lacks a master. A busy client would have been redirected.
  A pool's `PING` or a `DBSIZE` does not make it busy.

Every node does this, not only the one that lost the lane. So a round may take any time, as long as its client is never idle for 15 s between two masters.

**What no node can know.** A node gets the same bytes from a client that is beginning a round and from one that began it before the last move. To catch every slow client it would have to
refuse in a cluster that has been calm for any length of time. Making one node's flush empty the whole cluster would delete keys that nobody asked it to. So the bound stays, and develop.md gives it.
For the same reason, two clients on one host that both connect after a move share one warning.

**No rule is complete, even for `FLUSHALL`.** Take masters A and B, with a new connection for each request, and this history: B is flushed, A is flushed, a lane goes from B to A, and long afterwards B is flushed.
It may be one whole round, and then a flush of B alone in a calm cluster: that must say OK, and leave A's keys. Or it may be a flush of B alone, and then a slow round: that must fail, or empty the lane.
Every node sees the same in both, so nothing that the nodes remember or tell each other can help. The last five rules below were worked through on paper, and not built.

|rejected|why|
|---|---|
|Warn every older connection, with no limit on time|A calm cluster would give an error for each idle connection of a pool.|
|Warn a host whose last map from this node lacks a master|Clients refresh from any node. One that stops at its first error would need a try for each, for ever.|
|A node that was flushed empties a lane that arrives unflushed|It cannot tell that the round has ended. After a flush of that node alone, it deletes saved writes at any later time.|
|A flush also empties the lanes that have left since the node's last one|Whole, and it deletes nothing after the last OK. But a flush of one node deletes keys that another has held for weeks.|
|The map records a round, which ends when every master has been flushed|A lone flush or an abandoned round shifts every later one, as above. Only a timer could close it. Flushes would need a controller too.|
|Any node's flush empties the whole cluster|The only complete one. It destroys the other nodes' keys for a client that means one node, as in Redis.|
|One node's warning counts at all, so that one more try is enough|It needs a message to every node before the error. And one client's first error would use up the warnings of all others on its host, at every node.|

**Cost.** Sweeps fail for 1 s after a move, and once more at each node within 15 s. So a client that stops at its first error may need a try for each node, or a wait of 15 s. A scan cannot end while lanes keep moving, as in a long drain.

**Tests.** `after_a_move_each_hosts_next_sweep_fails_on_any_connection_and_the_one_after_succeeds` and the four after it, and `a_flush_that_a_move_has_overtaken_fails_once_on_a_new_connection`.
`an_idle_client_whose_map_lacks_a_master_is_told_however_long_ago_that_one_came` covers the third rule.
`known_bug_a_client_that_idles_for_long_between_two_masters_is_told_of_a_move` and `known_bug_each_of_two_clients_that_connect_from_one_host_is_told_of_a_move` show what is left.
