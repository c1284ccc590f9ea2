# 900 Homes keep lists, and carry no messages

Subject: clients. State: current.

A channel's home only says which nodes have subscribers, and the publisher's node sends to them itself, so order holds across channels and a failover loses nothing.

## The problem

Redisson's locks, socket.io, Colyseus and Spring's indexed sessions all need publish and subscribe, and a Redis beside the cluster cannot help a script that both stores and publishes.
Redis Cluster sends each `PUBLISH` to every node. Valkey took 7, 28 and 57 µs of CPU for one on 3, 12 and 24 nodes, which would be 2.3 ms on Kestrel's 960.

The broadcast does give Redis one thing that applications lean on without knowing: all of a connection's messages reach a subscriber over one link, so they keep their order *across channels*. socket.io sends a room's event and a namespace's event to different channels.

## Options

None of the first three was built. Each was dropped for a history that it gets wrong.

|design|hops to the subscriber|what goes wrong|
|---|---|---|
|The home forwards the message. This was the plan.|2|Two pipelined messages with different homes overtake each other. A message that is at a home when it dies is lost or, if sent again, doubled.|
|The same, and a message waits until the one before it is delivered if their homes differ.|2|One message for each round trip on a connection that uses many channels, where Valkey pipelines hundreds of thousands a second.|
|The publisher's node caches each channel's list, and the home invalidates it.|1|`SUBSCRIBE` waits for every node that has ever published there. A channel for each player fills the caches with lists that are used once.|
|**The publisher's node asks the home each time, and sends itself.**|3, or 1 if it is the home|One more hop.|

In the last, lookups of one pipeline run side by side, and only the sending is in order. A lookup changes nothing, so it is repeated at the next home. The payload crosses the network once for each node that wants it, and not at all if none does.
go-redis, redis-py, Lettuce and Redisson send `PUBLISH` to the slot's owner anyway, and a script that publishes under its key's hash tag runs there.

`PUBLISH` is answered once the subscribers' nodes have acknowledged it. That costs the publisher a round trip, and buys two things. A client that sends each message to a random node, as ioredis and node-redis do, keeps its order. And a publisher cannot run ahead of the cluster, so no queue needs a rule for dropping in calm.

## How a new home gets its list

|option|why not|
|---|---|
|Subscribers' nodes register again when they see the new map.|The home cannot know when the last has. Waiting 100 ms is a guess, and a slow node loses messages unseen.|
|The old home hands the list over.|It covers only planned moves.|
|Store the list in the lane.|Each `SUBSCRIBE` would be a write to three nodes, and would be refused whenever writes are.|
|**The home asks every member, when a lane is first looked up.**|It makes a link to each member. Redis Cluster keeps two to each at all times.|

Members that do not answer are put on every list until they do. That replaced a first idea, to go on without them and close their subscribers later, which would have disconnected the clients of any node that paused for a second.

## Two orders that are easy to get wrong

- **The lookup comes after the save.** To run them side by side would save a round trip. But a read may look back past an unsaved write. So: a lock is released and its message looked up; a waiter subscribes, tries the lock, is shown it still held, and waits; the release is saved, and the message goes to the old list. The waiter sleeps for ever.
- **A plain `PUBLISH` waits for its connection's earlier writes.** `SET` and `PUBLISH` in one pipeline would otherwise let the subscriber read the old value, for the same reason.

## What is given up

A message is in one node's memory only. If that node dies after answering, while a subscriber's node is out of reach, the message is lost and nobody is told. To close that would take saving each message as a write is.
