# 1030 A lost watch leaves a mark

Subject: clients. State: current.

A `WATCH` of ioredis saves one bit in its lane, so that whoever owns the lane next refuses the transaction that has lost that watch.

**The problem.** In `game-hiccups` (4+2/8x2, seed 434697004), a host was paused for 0.47 s, and two transactions of ioredis overwrote acknowledged writes.
The controllers' log shows that the host's data lanes had heirs for 0.3 s. So `CLUSTER SLOTS` left its nodes out, and by ioredis's source, a refresh then closes the connection to them. No node logged a close.
ioredis sent `MULTI` on a new connection, which had no watch.

Entries [733](733-watches-end-before-a-lane-leaves.md), [810](810-a-separate-check-of-connections.md), [841](841-what-libraries-do-when-lanes-move.md), [932](932-planned-stops-with-no-spare-host.md) and [962](962-owners-stay-while-stops-are-brief.md) each closed one way to this result.
All took it that no server can tell such a transaction from one that never had a watch. That is true only while the watch leaves no trace.

## The design

- **The mark.** It is one of 64 bits, chosen by the slot and by the client's address, user, name and library. `WATCH` writes it, and is answered once every parity has it. So it survives whatever a saved write does.
- **Its end.** The node clears the mark 10 ms after the watch has ended. A planned move waits 30 ms, so the next owner finds none.
- **Its loss.** A mark that an owner finds from an earlier generation of the lane is lost. So is that of a connection which breaks, or which the node closes.
  A client's orderly close counts only in the 3 s after the lane's arrival, when an outdated map can cause it. Otherwise a program that gives a watch up by closing its client would be refused in calm.
- **The refusal.** A connection's first transaction since the loss is refused if its mark is lost. A later one cannot belong to the watch, since a right program sends no other `EXEC` between its `WATCH` and its own.
  With no watch on the connection the reply is `EXECABORT`, because a program that never watched might take a null for success. With one it is null, since an earlier `WATCH` of the same transaction may be the lost one.
- **A reshape.** A closed source sends its marks to every target before it seals. The first build did not, and a separate check then lost ten watches in changes of the code.
- **Its place.** The marks take the last six root pointers of the index. Those would serve a lane of over 380 million keys, which cannot fit in 4 GiB. Release 0.1.0 never reads them, so the lane's format stays.

A wrong suspicion costs one error that says that nothing ran. It takes a loss in the last 10 s, the same host and slot or one chance in 64, and a connection that has had no transaction since.
In calm, a process that dies with a watch open and a reply unread causes such a loss, since its connection ends in a reset.

|option|why it lost, by reasoning|
|---|---|
|List a replaced node with an empty range, as for node-redis.|The connection would stay, but ioredis would still route `MULTI` to the heir.|
|The heir sends an unwatched transaction back to the old owner with `ASK`.|That owner may be dead, or the connection closed.|
|After a failover, refuse every unwatched transaction of ioredis for a while.|It needs no mark, and breaks every program that uses plain `MULTI`.|
|A hidden key for each watch|It would show in `DBSIZE`, need memory in a full cluster, and raise the lane's format.|
|Leave the address out of the mark.|It would cover a client that each node sees at another address. But one game server's crash would give errors to the others.|
|End a lost mark when it has refused once.|Another connection of the same host could use it up.|
|Keep marks for minutes.|A drain long after a crash would give errors, since ioredis then makes new connections.|

**Cost.** A watched transaction of ioredis sends up to two more deltas of a few bytes, and its `WATCH` waits for one round trip to the parities. That `WATCH` is refused wherever a write would be. Other libraries pay nothing.

## Figures

These are from a dev build on four cores of a shared machine, with eight nodes at 4+2 and ioredis 6.2. The client that leaves no mark has `disableClientInfo`.

||with no mark|with the mark|
|---|---|---|
|transactions that overwrote a rival's write, after a pause or a kill of the watch's node|6 of 6|0 of 14|
|median of `WATCH`, `GET` and a transaction, in three alternating runs, ms|0.63, 0.43, 0.39|0.67, 0.60, 0.50|

## What is left

The watch is still lost in silence, as it is with Redis, in these cases:

- The transaction arrives over 10 s after its `WATCH`, by the nodes' times of day.
- The library does not name itself, as with `disableClientInfo`, or the nodes see the client at different addresses.
- The connection breaks on the client's side alone, or a proxy closes it in good order, while the lane stays.

## ioredis's unhandled `ASKING`

In `game-deaths` (6+2/8x2, seed 434697003), ioredis raised "Connection is closed" outside any promise of the program, 40 ms after a kill. It drops the promise of the `ASKING` that it sends.
Valkey Cluster 9.1.0 gave the same error with the same stack, six times for one `SET`, when the target of a migration was killed. With a listener on `+node` that catches that promise, it gave none. The guide's program and the recorded check now have that listener.
A node cannot avoid `ASK` here: `MOVED` to itself has ioredis replace the connection, and a repeat after `TRYAGAIN` proves nothing from a library that pipelines.

## Two more faults that Valkey Cluster 9.1.0 shows too

- **`EXECABORT` in a drain.** ioredis repeats no pipeline in which its `ASKING` has succeeded. So a transaction that gets `ASK` and then `MOVED` fails, with nothing applied. Valkey gave that when the target had stopped importing the slot.
  A node could answer the `ASKING` with the same `MOVED`. That means rewriting a reply after the next request has run, and was not built.
- **go-redis's `Watch` returns no error and runs nothing** if its last try is redirected. Valkey gave that at the first attempt, for a missing key in a migrating slot.
  Here it takes several hosts that stop together. A node could refuse a `WATCH` whose lane has moved three times in a few seconds, but a quick drain and cancel would then give errors, and failed dials also spend tries.

**Tests.** `scripts/lost_watches.rs` in the simulator loses a watch to a kill, a power cut, a restart, a pause and a reset, and to two of them in a row.
