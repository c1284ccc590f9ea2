# 475 redis-py hid the warning of a move

Subject: clients. Kind: bug. State: current.

It is shown an error first, and how many tries each client needs.

**How it showed.** One master of eight was paused for 2 s, or killed, while redis-py 8.2.1 went from master to master. `keys` missed 346 of 4,000 keys, and `flushall` left 75. Neither showed an error.

**Cause.** [215](215-a-flush-or-a-scan-missed-a-lane-that-moved.md) warned redis-py with `CLUSTERDOWN`, taking it to start again at every master. It does refresh its map, but it keeps the answers that it has, and asks only the other masters.
So a lane that had gone to one of the first was missed, and the warning was never seen.

**Fix.** Within 15 s of a move, redis-py first gets the same error as any client, which it shows. Its next sweep on that connection gets `CLUSTERDOWN`, so that it learns of a new master.
Later it gets only `CLUSTERDOWN`: it never idles within a round, and a node that has held it up by a pause counts the 15 s from when it wakes.

**Cost.** redis-py stops at its first error, so within 15 s of a move it needs a try for each master. These are the tries until a `FLUSHALL`, a `KEYS` or a whole `SCAN` succeeded, with eight masters at first.
Each client had connected before the move. The three commands needed the same.

|client|2 or 5 s after a death|20 s after|2 or 5 s after a join|20 s after|
|---|---|---|---|---|
|redis-py|8|1|10|1|
|go-redis, `ForEachMaster`|2|1|2|2|
|ioredis, all masters at once|2|1|2|2|
|`redis-cli --cluster call`, which cannot scan|2|1|2|1|
|kept connections, going on after an error|2|1|2|2|
|kept connections, stopping at the first|8|1|10|9|
|new connections, going on after an error|2|1|2|1|
|new connections, stopping at the first|8|1|10|1|

Only ioredis missed keys, a ninth of them after the join. It had shown the error, which says to refresh the map, and the program tried again without doing so.

**What is left.** If the master that dies is the last of the round, redis-py hides the broken connection, refreshes its map, and finds that every master has answered. No node is asked for keys again, so none can warn it.
With `target_nodes=cluster.get_primaries()` it hides no error. A round that is held up for over 15 s by something other than a paused node is not shown one either.

**An attempt that failed.** Its refresh is all that the nodes see. So each refused `CLUSTER SLOTS` to a connection of redis-py that had sent nothing else since a sweep, if that was before a move and under 15 s ago.
A program with one thread then got `RedisClusterUnreachableError` instead of too few keys. But if a second thread read one key meanwhile, the refresh went through, and `keys` gave 802 of 1,000 with no error.
And a node cannot tell that a round has ended: a client whose `keys` was complete before the death could not read the dead node's keys for 15.3 s, against 0.5 s. It was taken out.

**Tests.** `redis_py_is_shown_a_recent_move_before_it_is_made_to_refresh_its_map` and `redis_py_misses_no_key_of_a_master_that_dies_during_its_round`.
`known_bug_redis_py_misses_no_key_of_the_last_master_if_that_dies_during_its_round` shows what is left.
