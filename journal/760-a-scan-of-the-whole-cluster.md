# 760 A scan of the whole cluster

Subject: clients. State: current.

`CLUSTERSCAN` has a cursor that names lanes and hashes and never a node, while `KEYS`, `SCAN` and `FLUSHALL` stay per node, with their guards.

**The problem.** A client sends `KEYS`, `SCAN` or `FLUSHALL` to each master in turn, and a lane that moves meanwhile can escape them all. The guards turn most such rounds into errors. Three histories were left, in which no node can tell a round that missed a lane from a sound one, and each had a failing test.

**Options.** The figures of the first three are a prototype's, with redis-py against a mock that had 800 keys.

|meaning|result|
|---|---|
|Cursors of `SCAN` follow their lanes.|100 to 200 keys were still missed.|
|One master answers for all.|Every key can be missed.|
|Every master answers for all.|None is missed, but each key comes once for each master, and nodes must proxy.|
|Valkey's `CLUSTERSCAN`, whose cursor is routed like a key.|Chosen. It needs no proxy and no state on a node.|

That prototype's report also proposed to delete the guards' periods and fingerprints. They stay, since that would have turned errors into silent misses.

**The design.** A request is an ordinary read of its cursor's lane, so leases, stand-ins, decoding and closed lanes need nothing new. The position within a lane is a point in the order of hashes. The seed belongs to the cluster, so every later owner agrees on that point, and a failover repeats no key. Valkey starts the slot again there.
Where Valkey's cursor has a fingerprint of the node, ours has a checksum of the cursor and the cluster's id. A mismatch starts the slot again.

**The worst gap was the nearly empty cluster.** Valkey's masters own a few long ranges, and one request crosses a whole range. It was a wrong guess that ours are always scattered: a new cluster has one range for each node too. But after three hosts had died and been replaced, ten nodes had about 340 ranges, and a plain cursor needs a request for each.

- To go node by node would need the cursor to name a version of the map, and nodes to keep old maps.
- Instead, a request with some `COUNT` left also reads its node's later lanes, if each fits whole. The cursor has a bit for each lane that was read ahead. That is 2.7 KB at 16,384 lanes, and nothing when lanes are large.

A second gap was `SLOT`, or a pattern with a hash tag. A lane's index mixes its slots, so `COUNT` is multiplied by their number.

These are redis-py's requests and times for a whole scan, on ten nodes with 816 lanes, and on ten masters of Valkey 9.1.0. Each ran three times, alternately, with a development build on three cores of a busy machine. The counts of requests are the sound figures.

|cluster|keys|options|with no reading ahead|as built|Valkey|
|---|---|---|---|---|---|
|after three deaths|20||349, in 85 to 227 ms|11 to 13, in 8 to 31 ms|11, in 2 to 6 ms|
|after three deaths|5,000||548, in 261 to 319 ms|486, in 177 to 249 ms|498, in 114 to 215 ms|
|after three deaths|5,000|`COUNT 1000`|350, in 161 to 202 ms|12 to 14, in 28 to 34 ms|11, in 11 to 21 ms|
|new|20||11 to 15, in 8 to 45 ms|12 to 14, in 8 to 51 ms|11, in 2 to 14 ms|
|new|500,000||not run|28,334, in 5.4 to 6.6 s|40,200, in 6.1 to 7.9 s|
|new|500,000|`COUNT 1000`|not run|502, in 1.0 to 1.6 s|501, in 0.9 to 1.2 s|
|new|500,000|`SLOT 77`|not run|4, in 2 to 3 ms|4, in 1 ms|

**Stock clients.** redis-py, go-redis, ioredis, node-redis and `valkey-cli -c` each scanned 30,000 keys at 4+2 on eight hosts, through a drain and its cancel, a restart, and three deaths that ended with stand-ins. Each got every key exactly once.

**Where it differs from Valkey.** Any node answers the cursor `0`, which Valkey routes as a key. Like `SCAN` here, it is refused in `MULTI` and in scripts, since it takes several transactions. It was a wrong guess that Valkey takes a cursor's slot from the whole word: the comparison showed that it takes it from the middle part.

**Tests.** `clusterscan_answers_as_valkey_does`, `clusterscan_returns_each_lasting_key_once_while_lanes_move_fail_grow_and_shrink`, `clusterscan_returns_every_key_once_whatever_happens_to_the_lane_that_it_is_reading`, `clusterscan_of_a_nearly_empty_cluster_takes_a_request_for_each_node_and_not_for_each_lane`, `redis_py_misses_no_key_with_clusterscan_if_the_master_dies_that_has_the_last_keys`.
