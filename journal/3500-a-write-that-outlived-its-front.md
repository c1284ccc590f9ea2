# 3500 A write that outlived its front

Subject: overload. State: current.

A forwarded write runs behind a write that came another way only if its connection was open after that write had arrived.

## The problem

A [front](3000-fronts-for-a-hot-slot.md) that dies breaks its clients' connections at once. Its last batch could still begin at the owner for 0.2 s, and undo a write that had been sent since. [The recorded check](3450-a-check-of-fronts-journals-and-eviction.md) saw that once, and it was only documented. `CLIENT KILL` at a living front did the same.

## The options

The owner cannot know when the front died. So any write that it runs may be a later one, and the front must prove the contrary.

|option|verdict|
|---|---|
|Before each write, hear from every front.|Exact, but each write of the slot waits for the slowest of 128 nodes, even with nothing in flight.|
|Refuse a batch if the slot has been written since the front last heard from the owner.|Exact and free, but no try would ever get through to a counter with 50,000 writes a second.|
|The same, for the writes of the client's own IP address only.|Written, and dropped before it ran. A player's retry often comes from another game server, and behind NAT one client has several addresses. It also needed a reservation for a machine that uses two ways at once.|
|Reserve the slot for one front's second try at a time.|One batch in each round trip.|
|**Keep such batches, and ask all their fronts in one round.**|Chosen. Every batch of a round arrived before the questions left, so they may run in any order. Writes that arrive later wait for the round.|

The rule is one comparison of two readings of the owner's clock, made whenever the batch's connection runs. Rounds only see to it that the comparison can succeed. So a round may end early, after 30 ms, and an overdue write may pass it, at the cost of another question.
Readings are made unique, since a reply and a write can share a turn. A flush, and the opening of a lane, count as writes.

## What it costs

Nothing, if the slot is written through one front or seldom. With writers on several ways at once, a forwarded write takes one to two more round trips, and a direct write waits for up to one. A front that is slow to answer holds the slot's writes for up to 30 ms in each round that it is part of. Reads never wait for a round, except behind a write of their own connection. **This has not been measured at the event's rate.**

A second hole went with it. A batch whose first write waited behind a long request ran whole afterwards, however late, though only that write had claimed its key.

## Tests

`a_write_that_outlives_its_connection_at_a_front_does_not_undo_a_later_one` has five cases, and each fails with `forwarded-writes-keep-order` planted. At first only one did: the simulator loses a random part of what a dying process has sent, which is also why no seed had found this.

## Two limits that have no exact cure

- **A reused reply can be older than the read of another slot before it.** The only cure is a round trip for each hot read among other slots' requests. A shared connection then falls behind at 250 such reads a second. Each key stays linearizable, and no cluster client can rely on two slots having one node.
- **A tagged `SCAN` or `KEYS` that is sent to every master gives the hot slot's keys twice.** One of the two nodes would have to leave them out. But a client may ask only that node, by a map that is old or new, and would then miss keys with no error. `SCAN` may repeat keys in any case.
