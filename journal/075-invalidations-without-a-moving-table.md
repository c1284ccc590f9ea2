# 075 Invalidations without a table that moves

Subject: clients. State: current.

The table of tracked keys never moves: a change of owner invalidates everything.

**Problem.** valkey-go and rueidis send `CLIENT TRACKING` as they connect, and give up if it fails. Accepting the command is easy. But a
client then serves from its own memory until it is told otherwise, so one missed invalidation is a wrong answer for as long as the
client likes. Three things make that harder here than in Redis: a write runs before it is saved, a read may look back past it, and a
lane can get a new owner without the old one knowing.

## When to send

| | for | against |
|---|---|---|
| When the write is saved | Reads may go on looking back. | The push must be placed among replies that are already queued. `NOLOOP` needs each unsaved write's author, and `BCAST` its key. |
| When it runs, held until it is saved | The order is Redis's. | Another client's stalled write would hold up every reply behind the push. |
| **When it runs, at once** | The order is Redis's, and nothing is kept. | A read that may be cached must not look back, or it would cache the old value for ever. |

Only the last was built. With its rule planted out, the simulator fails 10 of its first 100 seeds, of which a quarter have a caching
client. A subscriber to a prefix may fill its cache through any connection, so one subscriber stops all looking back at its node.

A push can still be stuck behind its own connection's held reply, for up to 3 s. After 0.1 s the null invalidation is sent ahead of both.

## When a lane changes owner

The table could live in the lane, and so move with it. That would make every tracked read a write, and the new owner has no
connection to the reader anyway. So the table stays, and clients are told to drop everything. We first meant to tell only the readers of
the lane in question, but a client that has read a few hundred keys from a node has read from nearly all its lanes.

- **An owner that is cut off** hears of nothing, and cached reads send it no requests that would renew its leases. So it renews them at
  every tick while any client tracks, and gives up after 250 ms. The simulator catches the lack of this in only 5 of 2,000 seeds, since
  an owner usually hears of its replacement within a second. A test of real processes catches it every time.
  We first told the clients only once for each lapse, guessing that nothing could be read meanwhile. But a grant that arrives late still
  covers the requests that were waiting for it, and 2 of 3,750 seeds cached such a reply for good. Now any request that runs causes another.
- **An owner that is frozen** can send nothing, so its heirs send the null invalidation too. That serves clients with one cache for all
  nodes, such as node-redis. The price is that one death empties the caches at most nodes of a pod. A client with a cache for each
  connection has to notice by itself: valkey-go, with its defaults, took 15.7 s to leave a frozen node.

## Expiry

Redis invalidates when it reclaims a key, and samples only among the keys that expire. A lane here goes over all its keys, in up to
1,024 steps 0.1 s apart. So each tracked read carries the time at which its key or its first field expires, and is invalidated then.

At first, subscribers to a prefix heard only when the key was reclaimed. The simulator then found an expired value that stayed cached for 1.5 s,
while its lane was being rebuilt and so reclaimed nothing. A subscriber can cache only what some connection has read. So any read
of an expiring key that has subscribers now leaves one entry for them all.

## Bounds

A commit cannot be interrupted, and the first bound was too generous. The longest turn, in a release build on a loaded machine, with the
table full so that each read evicts another:

| | longest turn |
|---|---|
| `MGET`s of 7,000 keys, untracked | 1.0 ms |
| the same, tracked | 14.7 ms |
| `MGET`s of 1,950 keys, which is now about the most that is tracked by name | 7.2 ms |
| `MSET`s of 3 keys, with 5,000 subscribers | 8.6 and 9.9 ms |

At first a request with too many reads emptied every client's cache. Now it empties only its own client's.

The simulator's client first read each invalidated key again at once. With a table of seven keys, each read evicted another, and
6,000 seeds made 1.2 million evictions. A real client that refills eagerly would do the same to a full table, here or in Redis.
