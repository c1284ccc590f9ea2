# 730 A refusal closes no connection

Subject: clients. State: current. Replaces: 202.

A write that may be older than its lane's return gets `ASK`, and the same request after `ASKING` proves its connection recent.

**The problem.** Entry 202 stamps connections and lanes, and that stays. But it refused a late write with `MOVED` and a close, and clients handle a close badly.
An audit of d1a272ec found that ioredis lost its `WATCH` in 6 to 8 of 300 transactions, redis-py doubled 21 to 100 of 1,000 increments, and go-redis failed 5 of 2,000 `SET`s.
The new tests show more on that release: node-redis fails with "Socket closed unexpectedly", and Lettuce gets a counter's values out of sequence.

## What the clients do

This is from the sources of the pinned versions, and from Jedis's class files. Lettuce was only tested.

|client|`ASK` for a command|in a pipeline|at `EXEC`|with a watch|
|---|---|---|---|---|
|go-redis 9.24|any pooled connection, four tries in all|`ASKING` before each|`ASKING` before `MULTI`|An error. `WATCH` is retried with no `ASKING`, and after four tries `Watch` returns success with nothing run.|
|redis-py 8.2|any pooled connection|each alone, at first with no `ASKING`|reconnects|`WatchError`|
|ioredis 6.2|the same connection|each alone|`ASKING` before `MULTI`|**Resends without the watch**, also after `MOVED`, `TRYAGAIN` and `CLUSTERDOWN`.|
|node-redis 6.4|the same connection|`execAsPipeline` fails|`ASKING` before `MULTI`|not looked at|
|Jedis 8.0|any pooled connection|an error|no transactions in a cluster||

## The design

- **A command, a script or an unwatched `EXEC`** gets `ASK`. The node remembers a hash of the request, or of the queue, in one table, since a pool answers on any connection.
- **A watched `EXEC` is never redirected.** It runs, or it returns nil, also when its lane has left. `WATCH` is never refused as late.
- **Order.** After a refusal, the connection's requests for that slot are refused too, reads included, until each refused one has come again. Lettuce sends new commands between its answers, and those would overtake.
  This ends 2 s after the last late write, because a pool's answers may all go elsewhere. Likewise a lane that arrives in the middle of a pipeline sends the rest after the first `MOVED`.
- **A flush** gets `TRYAGAIN`, since clients send it on a node's own connection and follow no redirection there. It runs when it comes again after the refusal was sent.
- **Jedis** may repeat a request without `ASKING`. It resets its connection on a timeout, so it never sends behind a request that it has given up on.

## What was wrong with the prototype (84be1db4)

|flaw|fix|
|---|---|
|An unwatched `EXEC` and a flush still closed.|See above.|
|An identical request that was refused after a second return renewed the stamp, so a delayed answer to the first refusal passed.|The table counts the refusals of each hash, and credits an answer with the oldest stamp. What it drops goes into a Bloom filter for 20 minutes. In doubt, only the refused connection can answer.|
|`SET; ASKING; SET` in one delayed packet proved itself.|Input that had arrived before a refusal is no answer to it.|
|Every watched `EXEC` passed, so a delayed `WATCH; MULTI; SET; EXEC` undid later writes.|The `MULTI` must arrive after the `WATCH` was answered. That proves one slot, until the watch ends. For go-redis it proves the connection: that library always waits, and a write after its `EXEC` follows no `ASK`.|
|A pooled connection stayed challenged when its answer went elsewhere. Its `WATCH` then got `ASK`, and a separate check saw 26 go-redis purchases succeed without running.|Only the slot is blocked, and never for `WATCH`.|

## Options that lost, by reasoning

- **Only the refused connection may answer.** It needs no table, but go-redis would spend its tries on other old connections.
- **A queue of stamps for each hash.** A fresh answer would take the old stamp, and leave the new one for the delayed answer.
- **The same bytes again, with no `ASKING`.** go-redis sends a timed-out write to a frozen node on several connections, which would prove each other.
- **Trust a connection that has been busy for a while since the return.** That is a guess about the network.

## What is left

- Waiting for a reply is weaker proof than `ASKING`. A client that sends `MULTI` without waiting for its `WATCH`, or a second flush behind an unanswered one, passes if the network delays both and then delivers them apart.
  go-redis offers no other proof for a watch. promises.md states the assumption.
- A watch that spans a move needs more than this: see 733.
- Clients route each command of a pipeline by itself, so order is checked only while the map is current. One run in 13 of redis-py's test gave a pipeline's third value first during a move.
  Whether the client or the node caused that was not established. The node's way to cause it is closed, and has a script.
- ioredis sends `ASKING` with no handler for its failure. If that times out, Node.js ends the process on an unhandled rejection. develop.md says so.

## Every other close by a healthy node

|when|why it stays|
|---|---|
|A client ignores four `ASK`s, each a second after the last, and goes on writing. This is new.|It could never write again otherwise. Refusals that are answered on another connection do not count. redis-py is exempt, since it reads nothing until a pipeline is sent.|
|`QUIT`, `CLIENT KILL`, a user that is removed or turned off|Somebody asked for it, as in Redis.|
|A protocol error, or HTTP|The input cannot be framed any more.|
|Too many clients; no login in time; too much input or too many wrong passwords before it|Nothing has run on the connection.|
|Too many wrong passwords after a login|It slows guessing, and earlier replies are sent first.|
|A sweep, 3 s after a hangup, or with 256 KiB of input behind it|It would use the node for a client that may have gone. Earlier replies are sent first.|
|Buffers beyond the node's limit, or stalled for 3 s while memory is short|The alternative is the node's death. Replies are dropped, so a resent pipeline can count twice, as with Redis's output limits.|

**Cost.** A plain request gains a few predictable branches and a counter, and a transaction one hash of its queue. Neither was measured.

**Tests.** `planned_operations.rs` drives the six libraries through joins, drains and a cancel. On d1a272ec four of them show errors or wrong values, and those of redis-py and Jedis fail only for want of an `ASK`.
`tools/sim/src/late_requests.rs` has a script for each rule. The simulator's checker judges a write from when it was sent, once its connection has sent `ASKING` or a `WATCH` of its slot, and any other as before.
