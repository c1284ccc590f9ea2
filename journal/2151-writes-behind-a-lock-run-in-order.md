# 2151 Writes behind a lock run in order

Subject: clients. State: current. Replaces: 1651.

A write that waits for a lock is never dropped: it claims its key, and later writes wait for it.

**The problem.** A client that closed after waiting 0.2 s for a lock was taken to have timed out, and its writes were dropped, so that they could undo no later one. A client that wanted no reply lost 5 writes of 5. One that closed sooner had its write run after later ones, which was a known bug. Redis needs no guess here, since it runs everything in its order of arrival.

## The design

[Claims](1205-waiters-claim-their-keys.md) kept later requests only from *locking* a key. They now keep them from writing it too.

- The test is made for each writing command, by its declared keys, and not where a value changes. A `DEL` of an absent key changes nothing, and would still be undone by a `SET` that waits. It costs one comparison while nobody waits, and replaces the table of recent writes, which hashed every written key.
- One order of tickets decides all waits, and a holder never waits. So there is no deadlock.
- A connection that has been reset may wait for as long as the lock lasts. Elsewhere its requests end after 1.5 s.

## When the writes behind the first claim their keys

|option|by reasoning|
|---|---|
|Never, as in a prototype.|`ZADD locked ...; SET other late` undoes a later `SET other`.|
|As they arrive.|One shared connection, as of ioredis, has writes for thousands of keys behind one that waits. Each would hold up other connections, whose own queues would claim more. A lock on one key would stop the node's writes, against the promise that only writes to a long request's keys wait.|
|**When their client hangs up.**|Chosen. While a client waits for its replies, its writes are concurrent with all others, and any order is right. Only once it has left can it have sent a later write elsewhere. The node sees the close before such a write.|

The same holds behind a client's own long request, which mends the known bug. Claims need the right to write the key, and lapse after 3 s without progress. They were 65,536 at most until [2801](2801-a-gateway-claims-the-keys-that-a-client-has-left.md). Keys that a script has not declared are not claimed ahead.

## The line must move

Waiters looked at their lock every 4 ms, in no order. With writes queueing behind claims, a pass might let only one through, while new writes to a hot key kept joining: the line would never end. So a claim that ends calls the next claimant, and the node runs the whole line in one slice. The timer remains for holders that stall.

**Tests.** `writes_that_a_client_has_left_behind_a_lock_all_run_and_undo_no_later_one`, with the planted bug `writes-in-order`, and `a_write_that_is_left_behind_a_long_request_runs_before_later_ones` on real sockets.
