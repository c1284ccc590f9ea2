# 841 What stock libraries do when lanes move

Subject: clients. State: open.

A node guards go-redis's `Watch`, node-redis's connections and ioredis's watches against planned changes, and the reordering of writes in a move was traced to the clients.

This takes up what entries [810](810-a-separate-check-of-connections.md) and [820](820-a-review-of-the-tests-after-the-vote.md) left. What it says of the libraries is from the sources of the pinned versions.

## go-redis's `Watch`

After a redirect it overwrites its error, so if that was its last try it reports success, and the callback has never run. A node cannot count a client's tries. But it knows where they are spent:

|tries are spent on|now|
|---|---|
|a closed port in a restart|[The handover](840-a-planned-stop-hands-its-lanes-over.md) redirects first.|
|a port that is closed anyway, or a frozen node|For 2 s after its start or a long pause, a node holds a `WATCH` for a lane that is elsewhere, and then refuses it. A start stops counting once the process has lost a lane, or a drain just after a join would give errors.|
|`TRYAGAIN`, `CLUSTERDOWN` and `NOREPLICAS` for the `WATCH`|They get the colon of [734](734-go-redis-resends-a-whole-pipeline.md), so `Watch` returns them at once.|

The refusal needs the colon too. Without it, the refusals would spend three tries, and the fourth would come just after the 2 s. Never to redirect a `WATCH` would not work, since `Watch` does not refresh the map.
What is left is a network that breaks three tries and lets the fourth through, and a chain of four redirects.

go-redis sends no `UNWATCH` after `EXEC`, so nothing marks the end of a callback. A lane now stays 30 ms after its last watch, for a command that follows `EXEC`. That is a guess which only spares an error.

## node-redis

After `MOVED` it reads `CLUSTER SLOTS`, and destroys its connection to each node that is missing, with the commands in flight.

|option|verdict|
|---|---|
|List the node as a replica.|It ignores replicas unless it reads from them.|
|List it for a few seconds.|A client that idles for longer meets the same race.|
|**List it with an empty range, while it is draining, slow, stopping, or the node that answers.**|Taken, for this library alone: others sort and search the ranges.|

Its test is strict again. Before, it tolerated the error in joins too, hid the operation's own failure, and skipped the later phases.

## ioredis's watches

A watch that outlasted the 0.7 s of [733](733-watches-end-before-a-lane-leaves.md) was lost in silence, and the transaction overwrote other writes. A lane now waits 5 s for this library. After the first 0.7 s it lets new watches in again, and holds them once more at the end.
There must be a limit, since ioredis leaves the watch of an abandoned transaction behind. To hand the watch to the next owner would not help: nothing ties the `MULTI` on another connection to it.

## Who reorders writes

ioredis streamed 257,807 increments to 60 keys, through three drains with their cancels and three restarts, and every send was logged.

|of 47 pairs that were applied out of order|count|
|---|---|
|The client sent the later write to the owner before it resent the earlier one.|46|
|The client sent them to two different nodes, and neither was redirected from there.|1|
|They reached one node in order.|0|

redis-py once gave 66, 64, 65 for a pipeline of three. It routes each command by itself, and checks a connection between the first and the second, which lets another thread refresh the map.
Its test now sees where each command goes. It checks the order of every pipeline that went to one node, in moves too, where it checked only calm rounds. One of those had a stale map, and so could fail for the client's reason.

One way for a node to reorder was found by reading. An heir redirects to a returning holder that has yet to read the same map, and that one sends the first request back and runs the second. It now holds such a request for 10 ms. No test shows that race.

## What no node can mend

- **Jedis's pipelines** hand `MOVED` to the application, as do node-redis's `execAsPipeline` and a late command in go-redis's `Watch`. A node could forward such requests to the owner. That needs the client's user, its watches and the guard against late writes to cross a second hop, and was not built.
- **ioredis's auto-pipelining** rejects a batch before it sends anything.
- **ioredis's unhandled `ASKING`** needs a timeout or a broken connection just then. `MOVED` to the same node would avoid `ASKING`, but ioredis then makes a new connection, and loses its watch.

## The three things that a node trusts

None was taken back. Only a new connection proves a request recent with no help from its client, and the close is what doubled writes in [730](730-a-refusal-closes-no-connection.md).

|trust|tried on paper|why it stays|
|---|---|---|
|A client waits for its `WATCH`.|`ASK` for the `WATCH`.|go-redis and redis-py follow none, and wait by construction. An unknown client that did not wait could send its transaction again without the watch, which is worse.|
|It waits for its flush.|A close after the refusal.|The connection may be shared with pipelines.|
|Jedis repeats a request only after the refusal.|Only `ASKING` counts.|Its pipelines could not write until the node closed them.|
|All three|TCP's acknowledgements and timestamps.|A packet that is sent again carries new ones.|

**Tests.** `planned_operations.rs`, `go_redis_is_not_redirected_from_a_watch_by_a_node_that_has_just_come_back`, `a_move_and_a_stop_wait_seconds_for_a_watch_of_ioredis_but_not_for_ever` and `a_lane_stays_for_a_moment_after_its_last_watch`.
