# 731 A planned stop answers all that it has run

Subject: clients. State: current.

On SIGTERM a node finishes its writes, sends the rest of each pipeline to another node, and closes each connection in good order.

**The problem.** A node dropped its sockets at the signal, and `up` killed its nodes outright. Clients sent the unanswered writes again: an audit counted 11 doubled increments in 30 restarts.

**The prototype** (85b86d38) stopped reading, and waited up to 100 ms for replies. That cured single commands of go-redis. But it gave up silently on slow parities, and cut pipelines, which redis-py and go-redis resend whole.
It also closed with input unread, which sends a reset. A separate check saw ioredis double 13 increments in 20 restarts with it.

## The phases

1. Serve everything but a new `WATCH`, until the open watches have ended or 0.7 s has passed.
2. Run nothing, and stay a member until every held reply is released. This lasts at least 0.1 s, for the last writes of other nodes that stop at the same moment.
3. Close the port for peers and the connections to the cluster, which starts the failover or the wait for a restart.
4. Answer requests for keys with `MOVED` to another holder of their stripe, which holds them until the lane has an owner. This lasts until every pipeline that has written has ended.
5. Close the port for clients, flush and shut down each connection, and discard its input. End once TCP has acknowledged everything.

After 10 s the node ends anyway, with a warning.

**Why `MOVED`.** go-redis retries a `TRYAGAIN` only if it is a pipeline's first reply, and `ASK` to the same node would bring the client back to a closed port.

**Where a pipeline ends.** RESP does not say. Clients and networks cut a pipeline into pieces of at least a packet, so a read of under 1,200 bytes that ends with a request is taken for the end, as is one lone request.
After a longer read the node waits for a pause of 0.5 s. Waiting for a pause on every connection would never end beside a client that shares one connection.
The wait is in phase 2 where it can be, because a restart costs no rebuild only within 0.25 s of phase 3.

## What failed on the way

- **Clients went round in circles:** 97 go-redis errors in 30 restarts. A trace showed four `MOVED` within 2 ms. Half of the peers wait 30 ms before they dial again, and until then took the node for alive.
  A node now holds a request whose owner's connection has just ended. That alone took the errors to 0.
- **Serving only the watchers** in phase 1. Their applications were waiting for other writes to the same node, and ioredis lost 7 watches in an episode.

## Figures

These are single runs on a busy machine, at 6+2 on ten hosts. The episode is `game-restarts` of `tools/promises`, with one seed. It played 22 faults on the release and 12 on the new build.

||d1a272ec|now|
|---|---|---|
|doubled increments in 30 restarts, go-redis|11 (the audit's)|0|
|the episode: doubled increments|394|0|
|the episode: lost watches|24|0|
|the episode: failed commands|409|6|
|go-redis errors in ten restarts with a gap of 1 s|371 (the audit's)|45|

The price is that a stop takes about 0.15 s, for which the node's keys wait. The longest request in a rolling restart took 0.3 s.

## What is left

- **go-redis still runs out of tries after a slow restart.** In the trace, its dials to a node that is back fail in 0 ms. After as many failed dials as its pool is large, it returns the last error without dialling, and probes once a second.
  The lanes return within that second. So the cause is the closed port and not the refusal of late writes. The cure is to hand the lanes over first, and redirect until clients have refreshed their maps. That fits between phases 1 and 2.
- A client that pauses for 0.5 s between two requests of a pipeline, or writes it in small pieces, can still be cut. All that ran is answered even then.
- A write whose parity does not answer within 3 s gets `UNCERTAIN`, as at any time.
- With eight clusters on four cores, 2 of 24 runs of the thirty restarts saw `UNCERTAIN`. The test had counted that as not applied, and the surplus matched those replies. It now allows for them, and for no lost reply.
  What caused them was not traced. A lane that is given back has no handover if its heir has skipped a version of the map, which is the first suspect.

**Tests.** `planned_stops.rs` has seven, which all fail on d1a272ec: slow parities, half a pipeline, an open watch, large replies through TLS, `up`, a client that never reads, and thirty restarts of two nodes at a time.
