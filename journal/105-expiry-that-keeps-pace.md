# 105 Expiry that keeps pace

Subject: clients. State: current.

Inserts reclaim expired keys, and expired fields go a leaf at a time.

## Keys

**Problem.** Only maintenance reclaimed keys that nobody reads, and it has a fixed share of the time. Scripts that each wrote 500 keys with `PX 100` left 660,000 keys in a lane, of which 24,000 lived, and half their batches got `OOM`. Redis holds about 50,000.

The rule for collections was already that a write frees as much garbage as it makes. For keys, the moment to do so is when the index is about to grow. These are the keys held after 200,000 writes, of which 2,000 live, with a step of maintenance after so many writes:

| before a split, an insert looks at | 30 | 100 | 5,000 |
|---|---|---|---|
| nothing | 41,060 | 162,563 | 199,313 |
| its own bucket | 8,278 | 15,527 | 18,612 |
| up to three, if a key has expired that was written during this pass of the scan | 10,711 | 12,781 | 5,282 |
| **up to three, if that is so or the pass has found an expired key** | 3,420 | 4,261 | 4,669 |

One bucket is not enough, since too often it has just been cleaned, and each such miss adds a bucket for good.
The condition spares a lane in which nothing is expiring, and a lane whose index has room never asks.

**Wrong guess.** That the header's soonest expiry was condition enough. Each pass resets it, so each pass began with a blind stretch in which the index grew, and more maintenance made things worse. The first test ran almost none, and passed. A real node showed it, with 126,000 keys. It now holds 44,000, of which 14,000 live.

## Fields

**Problem.** After 800,000 of a hash's fields expired together, `HGETALL` of the three that were left ran out of its 25 ms for 6 s. It walks past expired fields until they are reclaimed, and a step reclaimed 16, each from another leaf.

| option | |
|---|---|
| Keep each subtree's latest expiry in its parent, so that reads skip it. | Bytes and work for every collection, and no help once one field in each leaf lives. |
| List fields without an expiry in the tree by weight too. | The first `HEXPIRE` on a large hash would have to list them all. |
| Remove a whole leaf's fields from both trees. | The trees are in unrelated orders, so one of them is still changed at random. |
| **Clean one tree after the other, each in its own order.** | No change of format. |

The tree by weight drops its first branches without reading their leaves, and then a sweep rewrites each leaf by name once. The sweep's place is kept with the expiry scan's, outside the lane. It is used when an eighth of the hash has expired.
100,000 fields took 6,237 steps, and now take under 1,250. The `HGETALL` above is answered within about a second.

That shortens the wait, and does not remove it: it still follows the number of fields that expire together. `HGET` and `HSCAN` answer throughout.
