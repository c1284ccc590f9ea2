# 121 A removal needs no room

Subject: memory. State: current.

A compressed collection has a bit for each member, so that a full cluster can shrink.

**Problem.** A simulated seed had a full node refuse `HDEL` with `OOM`. The hash was compressed, and compression had since been turned off, so what was left was written out raw.
With compression on it can happen too: members repeat each other, and the rest may compress to more than the whole. The documents excused it, and so did the model test.
But a cluster whose data is in hashes must be able to get out of being full.

| option | why not |
|---|---|
| Compress the rest with the record's own dictionary | It mends the seed and most cases, and is the first thing that is tried now. It promises nothing. |
| Keep some room in each lane for removals | A record that grows by a byte needs a hole of its whole size, and each removal may use some of the room up. No reserve is enough. |
| Overwrite the member with zeros before compressing | Later members may have been matches of it. |
| Mark the member, in bytes that are added when needed | There is no room for those either. |
| **A bit for each member, there from the start** | |

**Choice.** A compressed collection begins with its marks, seven to a byte: 2 B for a hash of ten fields, and 19 B at most. Strings have none.
A removal that would enlarge the record sets a bit, and expansion leaves that member out. The next write that is not such a removal drops the marked members for good.
The rule does not ask whether the lane is full, so ordinary tests and seeds reach it. Until it is rewritten, a marked member still counts in the raw size that `status` shows.

**The other seed** had a backup's checkpoint complete without its first part. The store had been emptied while the checkpoint was being written, and there were two holes:

- The check before a round found an older checkpoint gone. That one had just been superseded, so it might have been pruned, and the round went ahead. Now the round waits for a check that says something.
- Nothing looked at a checkpoint before its lane counted on it. Now all its objects are looked for once its manifest is stored, at one request for each.
