# 3000 Fronts for a hot slot

Subject: overload. State: current.

Other masters take a hot slot's clients and forward to its owner, where equal reads share one request.

## The problem

Under one Zipf law, Kestrel's busiest key gets 269,000 reads a second, and an event's key may get 2 million. One core answers about 60,000 on sockets, and 15 of a read's 16 µs are the socket's. [A gateway shares reads](2806-clients-of-a-gateway-share-a-read.md), but cluster clients do not pass through one.

## What a front does with a request that is no plain read

|option|verdict|
|---|---|
|Serve reads, and answer the rest with `ASK`.|No forwarding of writes at all. But Jedis's pipelines hand `ASK` to the application, for as long as the key is hot. And a library that pipelines by itself sends `SET` and `GET` in two packets, so the `GET` would be answered before the `SET` came again.|
|Tunnel the whole session, with watches, tracking and blocking.|Each needs a twin of the session at the owner, with its pushes, its hangup and its lost watches. The owner would have as many sessions as before.|
|Send every writer to the owner for good.|In an event every client writes now and then, so none would stay at a front.|
|End the fronts at the first transaction.|One operator's `MULTI` would send two million reads a second back.|
|**Forward what needs no session. Send the rest to the owner, and show that client the owner from then on.**|Chosen. To each client the slot lives at one node and sometimes moves, which libraries are already tested for.|

A transaction is never forwarded, even with no watch. ioredis sends `EXEC` wherever its map points at that moment, so a front cannot know that there was none.
`SSUBSCRIBE` is the exception the other way: few libraries follow `MOVED` on a subscriber's connection, and any node can carry a channel, so a front takes it itself.

## Who knows of the fronts

I first meant the owner to tell only its fronts. But go-redis learns nothing from `MOVED` itself: it refreshes its map at any node. If that node names the owner, each request pays a redirection, which costs the owner as much as the read. So every node must know, and the map is the only broadcast that there is. A message from the owner to 4,000 nodes would cost the busiest node 70 ms.

The map has a number and not a list, so the death of a front or of the owner needs no new decision. Direct clients are named by 1,024 groups of addresses, which bounds the map, and takes about one bystanding host in a thousand along with each.

## No ticket for a forwarded write

A ticket would let the front repeat a write after the owner's death. But the stream between two nodes already delivers once, so with no repeat there is no need. The client gets `UNCERTAIN` exactly where its own connection would have broken, and its own ticket passes through. A ticket would also cost the hot lane a receipt for each write.

What a stream does add is delay: it keeps a message through a cut, and delivers it when the client has long given up. A cancellation would travel behind the write. So the write carries a reading of the owner's own clock, and expires there 0.2 s after it, which is the least wait that the guards take for a fault. No two clocks are compared. The price is one more round trip for a write after 0.2 s with no traffic, since its stamp is then stale.

## One batch at a time

Placeholders in the queue of replies would let a connection go on behind a forwarded request. But the request must then be kept elsewhere to be sent again after a move, a later `PUBLISH` must wait for it, and nothing bounds the replies. With one batch at a time the input stays where it is, and all of that holds by itself. Two things make up for the wait. Consecutive requests for the slot go together. And the reply to a read answers each equal read that had arrived before the batch left, even with other slots' requests between them.

## Redirections

Since the owner and the fronts can all serve, a redirection is only advice, and can be withheld whenever it might do harm.

- It begins at a read of the hot key itself, so the clients of the slot's other keys get none.
- It begins only where the library hides it: a lone request, a pipeline that is redirected whole, or any place for the libraries that redirect each command.
- The connection's next requests for the slot follow, or a write would overtake the read. After 0.3 s a client that has not moved is served again, 50 ms after its last redirection.
- A front never steers to the owner. Behind NAT the two can see one client under different addresses, and would send it back and forth.

## What a check from outside found

It recorded clients under faults, and got no stale read. It found three other things.

- **A write could still begin 0.2 s after its client's hangup.** The 0.2 s began afresh at each try, so a write that had waited at the front went out with a new stamp. Six undid later writes. The stamp is now set back by the client's wait so far, and an older write is redirected. That also replaced a rule of its own for fronts that are far from the owner.
  One case is left, and documented. A front that dies breaks its connections at once, while its last write may be on its way for up to 0.2 s. Only a ticket can stop that one.
- **`COUNTKEYSINSLOT`, and `SCAN` or `KEYS` for one hash tag, found nothing at the front**, with no error. Jedis sends those to the slot's node alone. `COUNTKEYSINSLOT` now gets `MOVED`. For the searches I tried `MOVED` too, which broke redis-py's rounds over all masters, and then `MOVED` for Jedis alone, which left a program that picks the node by itself with nothing. No front can tell the two uses apart. So the client's own front forwards the search: one node gives all the keys, and a round gets them twice.
- **A reused reply can be older than another slot's read before it in the pipeline.** That stays, and the documents say so. Without reuse, a connection that mixes slots pays up to 4 ms for each hot read, and falls behind at 250 of them a second.

## Bugs that the simulator found

A front asked once for a client to be direct, and remembered that for 10 s. If the fronts ended and began again meanwhile, the map had forgotten, and the client's transactions were redirected for ever. The wish now lasts until a map shows it, and is repeated while such requests come.

A front that had been dropped from the map went on forwarding until it had joined again. It could send nothing meanwhile, so such a write was never answered. It now forgets its slots with its id.

## Tests

Three seeds in 17 give their busiest keys fronts, and in half of their owners those end every half second. `scripts/fronts.rs` plants `ride-only-unsent` and `forwarded-writes-expire`. `tests/real/fronts.rs` runs seven libraries through the start of fronts and through becoming direct.
