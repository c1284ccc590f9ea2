# 771 Stock clients in the recorded check

Subject: testing. State: current.

The recorded check plays a game through go-redis, ioredis and redis-py, and judges what those libraries return.

**Problem.** The check's own clients never send a request twice. So d1a272ec passed it, while an audit found that drains and restarts doubled increments and overwrote writes inside stock clients. Each reply was right. The harm came from what a library did next.

## The design

|option|verdict|
|---|---|
|A whole application in each language, which counts its own errors|Three workloads and three judges, on three clocks.|
|**A relay for each library, of about 100 lines**|Taken. The check sends it one request as JSON, and records the answer. The workload and the judge are written once, and a rival can use another library.|
|The judge of linearizability, with each possible retry as an uncertain write|An uncertain write stays possible for ever, so one crash would excuse every later double of that counter.|
|**One writer for each player, and a judge of sequences**|Taken. A double shows in the very reply that has it. On 50,000 made-up histories, half of them wrong, this judge and an exhaustive search always agree.|

A rush of writes is aimed at each host as it stops. Other rushes leave idle connections in the pools.

## What it finds at d1a272ec

One episode each, on four busy cores. The counts are of commands.

|episode|increments that ran twice|watches lost, with a write overwritten|errors with no node stopped|
|---|---|---|---|
|`game-moves`, 4+2/8x2|0|10|59|
|`game-mix`, 6+2/10x2|3 in drains, 68 in 6 restarts|7 in drains, 6 in restarts|77|
|`game-restarts`, 4+2/8x2|259 in 16 restarts|19|0|
|`game-update`, 6+2/8|114|0|0|

In `game-update`, trusting `/readyz` also left 14,775 of the 16,384 slots refused. In `hung-up`, 88 of 90 delayed writes undid a later one.

## What it found in the fixes

|at|breach|cause|
|---|---|---|
|3caf2f73|go-redis's `Watch` reported success and ran nothing, 26 times in one episode.|`WATCH` itself got `ASK` on every try, and go-redis then forgets the error.|
|3caf2f73|ioredis doubled 13 increments in 20 restarts.|Probably the reset of a socket with unread input, which takes unread replies with it. It ended when the stop was rewritten.|
|3caf2f73|An unhandled rejection ended the ioredis process, once.|ioredis attaches no handler to its `ASKING`. That this was the promise is inferred from its source.|
|3caf2f73|85 of 120 delayed writes undid a later one.|After a timeout, TCP resends the data alone, and the hangup only once that is acknowledged. On a used connection that took 40 ms. The prototype's script had only new connections.|
|06f05fe3|ioredis lost 9 watches in one episode of restarts, and about one in each of drains.|Lanes left while watches were open.|
|06f05fe3|go-redis ran increments up to four times, 103 to 151 of them in an episode, though no answer was lost.|It sends a whole pipeline again if the first reply is `NOREPLICAS` or the like. In Redis that error covers a node, and here a lane.|

## Mistakes in the check itself

- It first allowed a double at any time while a host was dead. That hid the last row above in crashes, until a planned stop showed it. Now only a request that was under way at the kill, or that timed out, may run twice.
- It first ended a crash 3 s after `protected`. go-redis then gave five errors, for it was still dialling a host whose power was off. In `game-mix` a crash now lasts until its hosts run again.
- It took redis-py's `WatchError` on a plain write under a watch for "not applied". That error says nothing of the write.
- It inferred from ioredis's map whether a watch's connection had changed, and could not explain one lost watch in a crash. It now records the connection of each `WATCH` and `EXEC`.

**One exception is allowed (X27).** If a node crashes between `WATCH` and `MULTI`, ioredis sends the transaction to the next owner with no watch. No server can tell. The check counts these, 3 or 4 in an episode of deaths, and the guide warns of it.
