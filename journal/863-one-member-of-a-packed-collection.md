# 863 One member of a packed collection

Subject: speed. State: current.

A change to one member replaces a few bytes of its collection, and decodes no other member but to find a place.

**Problem.** Each family of commands was timed beside Valkey, pipelined, over all the servers' processes. The worst were `SADD` or `SREM` on a set of 400 members, at 9.5 to 12.6 times Valkey's CPU, and `ZINCRBY` on 100 to 400, at about 6.

- A set was walked three times: to find the member, to count the members, and to count their bytes for the trailer.
- A removal moved every later member, so the parities were sent 3 KB on average for 18 bytes.
- A sorted set was decoded whole, sorted and encoded again. That was about a quarter of its time.

## What was done

| change | why it is safe |
|---|---|
| One member's change is one or two splices. The trailer's count is corrected from the bytes that they replace. | `HSET` had done so all along. |
| A search that finds nothing has counted the members. | |
| A set fills a gap with its last member of the same length, if over 512 bytes would otherwise move. | A set has no order. Hashes keep theirs, which Redis's short hashes do too. |
| A sorted set moves only the members between the old rank and the new. | A test compares it with packing afresh. |
| Names are first compared by their last four bytes, not their last one. | |

These are µs on all nodes, in each run, on a machine of 32 cores where other clusters were being loaded at the same time. Some runs ended before the last rows. The builds differ in more than this change.

| | the first release | now | Valkey |
|---|---|---|---|
| `SADD` or `SREM`, 100 members | 16.0, 17.5, 12.6 | 16.8, 19.0, 15.7 | 2.5 to 3.3 |
| the same, 400 members | 20.3, 26.5, 23.9 | 12.2 | 1.5 to 2.2 |
| `ZINCRBY`, 100 members | 28.5, 29.3, 23.8 | 20.3, 20.8, 19.9 | 4.3 to 5.9 |
| the same, 400 members | 19.0, 21.0 | 15.8 | 2.1 to 2.8 |
| `SET` of 300 B, which this does not touch | 13.7, 13.3, 12.0 | 19.7, 16.9, 14.3 | 2.7 to 4.3 |
| `GET`, likewise | 3.1, 3.6, 2.9 | 4.8, 4.5, 4.1 | 1.6 to 2.6 |

The last two rows are **worse** than the first release's. Three clusters were being loaded beside the new build and two beside the old, and Valkey's times rose too, but by less: over Valkey, a `SET` went from 3.4–4.6 to 4.5–4.7, and a `GET` from 1.6–1.8 to 1.8–2.0.
That needs a run with nothing beside it. The set of 100 gained nothing, probably because it is compressed, and so is still rewritten whole.

## What failed

Filling the gap stopped a node at the first trial on real processes. A removal from a *compressed* set may be stored as a mark beside the old bytes, and that asserts that the others keep their order.
The keyspace's tests had passed, since their compressed collection had no two members of one length. A compressed set now keeps its order, and a test has such members.

## What is left

The goals were 1.2 times Valkey's CPU for a read, and 3 times for a write on its three nodes. Reads take 1.1 to 2.7 times, and writes 2.3 to 8, apart from scripts at about 2. Most miss by what every request costs, and not by their own work.
In this check the client is slow, so the nodes sleep between batches. The kernel then takes a third of their time, and their ticks a sixth of a `GET`'s.
A large sorted set's change allocates for each edit of its two trees, which is 4% of its time.
