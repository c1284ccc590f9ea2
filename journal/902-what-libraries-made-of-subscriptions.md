# 902 What libraries made of subscriptions

Subject: clients. State: current.

Redisson, Spring's indexed sessions, socket.io and Colyseus work through two kills, and Redisson 3 is steered away from shard channels because it loses them when a slot moves.

## Redisson 3 and shard channels

Redisson asks `PUBSUB SHARDNUMSUB 0` when it starts, and uses shard channels if that succeeds. When its map shows that a slot has moved, version 3.52 sends `SUNSUBSCRIBE` for the slot's channels. It then means to subscribe again, but `reattachPubSub` passes the codec of the plain subscription, which is null, so it never does. A lock's waiter recovers at its timeout. A local cache stays stale for good, with no error. Version 4.9.0 has the fix, and passed two kills with shard channels.

|choice|result|
|---|---|
|Send `sunsubscribe` when the slot moves, as Redis does.|Messages are lost until the library subscribes again, and the library's map still takes it down the same path.|
|Tell users to set `ShardedSubscriptionMode.OFF`.|The default would be silently wrong after the first failover.|
|**Refuse the probe.**|Redisson uses plain channels. They are routed by slot here too, so they cost no more.|

The price is one deliberate difference from Redis: nobody can count the subscribers of a shard channel named `0` alone. An instance that is set to `ON` does not hear one that is set to `AUTO`, so all instances of an application must have the same setting.

## Other findings

- A shard subscription lasts when its slot moves, since a subscriber may be at any node. Redis ends it, and every message until the next `SSUBSCRIBE` is lost.
- When the subscriber's own node dies, the library must connect again. socket.io's sharded adapter over node-redis took about 6 s to do so.
- The flags of `notify-keyspace-events` are in the map. Spring sets them once, at start, on the masters that it sees then. A setting for each node would have been lost at the first failover to a new node.
