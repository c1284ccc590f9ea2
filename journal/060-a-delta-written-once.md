# 060 A delta that is written once

Subject: failures. State: current.

A lane's log is the only copy of its unsaved deltas.

**Problem.** With a state directory, a holder kept each delta three times: in a pooled buffer for undoing it, as a record in the
lane's write-ahead log, and again in every checkpoint that it outlived. The old bytes went into the same log, so it filled, was cut
back and was faulted in again many times a second. [059](059-the-price-of-a-state-directory.md) had put all that at 9% of the samples,
and three tunings of the checkpoints had not moved it.

## Options

| | for | against |
|---|---|---|
| One ring of deltas for a node, as [050](050-where-the-cpu-goes.md) suggested | One file. Appending is trivial. | A parity keeps an idle lane's last delta until the next stable mark, up to 100 ms later, and that pins the tail. At 200,000 writes a second the ring would span 9 MB a node, all of it cold. One damaged file would also take every lane. |
| A pool of size classes in one file | The hottest buffer is always next. | Every reader of a delta needs the node's pool in hand, and a restart must scan it. |
| **First fit within each lane's own log** | No copy and no checkpoint. A lane stays three files that need no other. It reuses the same few kilobytes. | An allocator, of 80 lines. |
| Sending from the log with `writev` | No copy into the link's buffer. | A link keeps frames until they are acknowledged, which is not when a lane lets a delta go. The copy is of bytes that are in the first-level cache, and is 0.5% of the samples. |

Only the third was built. The others were rejected by the arithmetic above, not by measurement.

Without checkpoints, a commit needs another way to be atomic. Each stream has two slots of 32 bytes, and one word says which are in use.
The old bytes of the change under way moved to one file for the node, since only one change is under way at a time. A flag in the
lane's own word says that it needs them, so a missing or foreign undo file costs that lane alone.

## What it gave

Eight nodes at 4+2 with state directories, 16 requests deep, on a machine that other work kept at a load average of 40. One run each:

| | µs a request, user | kernel |
|---|---|---|
| the write-ahead log | 6.15 | 3.93 |
| this | 5.21 | 2.66 |

Most of the gain was in the kernel, which I had not expected: it had been freeing and faulting in the logs' pages.

Two more came from the profile afterwards. Hashing a record where it had just been written waited for its cache lines, and took 2.5% of
the samples, so the hash now reads the source. And a lane's end moves to and fro under rewrites, so that `ftruncate` and `fallocate`
took about 3%. A file now keeps the room that has been promised for it.

## A wrong guess

I thought that a CRC with carry-less multiplication would be several times faster than XXH3, which was 8% of the samples. In a
dependent loop over 1 KiB, `crc-fast` took 55 ns, `crc32fast` 41, rapidhash 41 and XXH3 40. The samples are the cache misses of the
pages that are hashed, and would follow any function.
