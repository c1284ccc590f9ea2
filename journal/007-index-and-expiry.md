# 007 The index, and finding what has expired

Subject: memory. State: current.

The index splits one bucket at a time, and expired keys are found by sampling.

**Problem.** With a 133 B record for a 124 B pair, a ratio of 1.15 leaves the index 9.6 B a key. A lane may have
five keys or thirty million, no step may take time in proportion to it, and a lookup should read few pages, since
on a new owner each is a decode.

**Options.** Only the last was built.

| design | verdict |
|---|---|
| One open-addressed table that doubles | Two tables at once while it grows, and a block too large to move. |
| Buckets of exact size, reallocated as they grow | Dense, but each growth leaves an odd hole that equal records cannot fill. |
| Linear hashing with two choices of bucket | Every miss reads two buckets, and it still needs overflow. |
| **Linear hashing with overflow chains** | Chosen: one bucket is split or merged at a time, and all pieces have fixed sizes. |

A bucket has 16 slots of 5 B (a tag and an offset), and overflows in pieces of 8. Sixteen buckets make a segment,
an ordinary block that compaction can move. The header names the first 32 segments, about 7,000 keys, so a lookup in
a small lane reads the header, a bucket and the record; larger lanes add one or two directory pages.

**Load.** The worst ratio on 100 B values with expiry, over four sizes spread across one doubling:

| keys a bucket | 12 | **14** | 16 | 20 |
|---|---|---|---|---|
| length over raw bytes | 1.138 | 1.133 | 1.130 | 1.127 |

Beyond 14 little is won, and the mean bucket no longer fits its home. A lane filled to its limit of 4 GiB held 30.7
million such keys at 1.129. The hash is SipHash-1-3 under the cluster's seed: clients choose the keys, and the
quicker hashes promise little against chosen collisions.

**Expiry.** An index by time would cost more than the 2 B a key that are left, and more pages on every write. So a sweep
goes round the buckets instead. It rests, reading only the header, until the soonest expiry that it saw or that was
set since. Then it looks at 64 keys a call (a thousandth of a large lane), and every expired key pays for 64 more
looks, so it hurries while more than 1.6% have expired. Its place is kept outside the lane, so looking sends no deltas.

**Wrong guess.** That the processor would overlap the sweep's cache misses by itself. Reclaiming one million of
ten million keys took 6.5 s; fetching a bucket's trailers in one tight loop before decoding any took 2.4 to 3.2 s
(two runs each, on a busy machine).

**Cost.** Finding expired keys takes a lap of the whole lane, however few they are, and under 1.6% the lap is slow:
five seconds at 3,500 keys, and about a hundred at most. They are never shown meanwhile. A split reads the keys of one
bucket, so on a lane that is being rebuilt one insert in fourteen may wait for twenty or so pages.
