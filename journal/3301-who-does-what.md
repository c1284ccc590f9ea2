# 3301 Who does what: clients, `MONITOR` and latencies

Subject: operating. State: current.

`CLIENT LIST` measures connections only when asked, a monitor misses lines rather than queue them, and `CONFIG SET` writes to the map.

**Problem.** A client with 20 MB of replies unread looked idle. Nothing named the client behind a hot key. There was no `MONITOR`, no latency by command and no `timeout`. The cure had to cost ordinary requests next to nothing.

## The traffic of a connection

The buffers belong to the node, and the command runs in `commands`, while one connection is borrowed.

|option|outcome|
|---|---|
|Copy the figures into the session at each read and write|Not built. It is a look-up in a hash table at each event, and a larger session to prefetch.|
|Copy them once a second|Not built. A check that sends 1,000 commands and looks would see none.|
|**The request yields, and the node takes a census at the end of the turn**|Exact, and costs other requests one test in each turn. The node already counted all but one of the figures for other reasons.|

The one is `tot-cmds`. A session added 1 to its random seed after each request, so it now counts requests and adds that to the seed.
My first plan used a census up with the command that had asked. Two `CLIENT LIST`s in one transaction would then have yielded for ever, so a census is good for a whole request.

A gateway's clients are invisible to nodes, and belong to threads that share nothing. A registry of atomics would have put another cold cache line into the short way. So the counts are in the socket's state, which that way touches anyway, and each thread answers a posted survey within 0.1 s.

## `MONITOR`

Valkey queues lines without bound by default. Here a line is made only while some monitor has room, so a stuck monitor costs a count and no formatting. The gap is told of in a line that libraries can parse.

What to show was first a list of errors that mean "did not run". That would have gone stale. The rule is now that an attempt is shown if `commandstats` has counted it as a call.
A script may run several times before it commits, so its commands are held as the other observers' notes are. A long script brings them back from its fork.

I considered hiding keys that the monitor's user may not read, as events of keys do. The usual `user x +monitor` would then see nothing, so it is as in Valkey, and the guide says so.

## Latencies

Two readings of the clock cost as much as a `GET`, so fast commands were timed once in 251 calls. A command with fewer calls then had no latency at all. The gap now grows with the count, and reaches 251 after about 2,000 calls.
A slow log's threshold under 1 ms sets the gap to nothing. That needs no new test on any path, since a read that is due for a sample already takes the general way.

## Settings

In Redis, `CONFIG SET` covers one node until it restarts. Nodes here come and go by themselves, and have no file to rewrite. So the values are in the map, and go there as the flags of key events do, with a revision against late copies.
`timeout` counts the node's looks and not the time, so that a node which was paused does not close every client as it wakes.

## The cost

Instructions at the owner, from `cargo xtask counts` with no LTO, before and after this change alone:

|request|before|after|
|---|---|---|
|`GET`, 1 deep|9,735|9,773|
|`GET`, 16 deep|6,463|6,466|
|`SET EX`, 1 deep|44,155|44,199|
|`SET EX`, 16 deep|29,945|29,960|
|4,000 clients, 16 deep|19,231|19,487|

The last is probably the look at every connection once a second, which has since been trimmed and was not counted again.
A list of 10,000 clients took 10 to 17 ms in a test build, of the 25 ms that a request may take. In a small benchmark, `write!` took 2.9 ms for so many lines and plain appends 0.65 ms, so lines are now appended. The test build on a busy machine showed no difference. A node with a far higher `--max-clients` will need a filter.

## Tries by outsiders

Another model tried these commands on real processes, with kill filters, redis-py's monitor, and `timeout` beside blocked clients, a long script, a pause and a slow sender. It found no bug.

I tried its `stripewell top` with control characters in keys, keys with no prefix, one huge key, keys that had just expired, a frozen node and a paused one. All were handled. Random hexadecimal keys make rows of one letter, and a client can hide by taking the command's own name.
I also ran three GLIDE scans at once through stops, pauses, changes of stripes and double deaths. None of 188 missed a key, and one more ended with GLIDE's own error for a lost connection.
