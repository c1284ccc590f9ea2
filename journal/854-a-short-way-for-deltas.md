# 854 A short way for deltas

Subject: speed. State: current.

Deltas and acknowledgements have a fixed layout and a short way through the node, and parities add a small delta from the bytes that they received; logs stay with their lanes.

**Problem.** A parity decoded each delta with serde, looked its lane up three times, copied it into the log, and later added it from there, with a hash before and after. Each parity ran 7,750 instructions for a `SET`.

**What was built.**

- A delta of up to 64 KiB is added at once, from the receive buffer. So no old log can spoil that step ([645](645-a-delta-of-an-old-log.md)). Larger ones still wait in the log for a turn with time.
- The batch that used to overlap the cache misses is gone, so a second cursor runs four messages ahead in the frame and prefetches. That needs a layout that is cheap to read twice.
- A message in its holder's own epoch skips the checks of the map, of deferred messages and of waiting streams, which are made once a frame. A quarter of the simulator's seeds take only the general way.
- The stable mark that comes with a delta is committed with it, where it took a commit of its own.

**What was not built: logs, stable marks and acknowledgements by link.** The model has one log for each link. To bound the gain, a build left out every commit of a log's header, and copied a parity's records to one hot buffer. That is unsafe, and is more than a link's log could give, since unsaved deltas must lie somewhere.
It gained 1.16 (1.03–1.18) on `SET`s alone, and 1.00 (0.93–1.06) on the mix ([857](857-the-write-path-step-by-step.md)). Against that:

- A lane is three files that need no other. Its tail, its seam, the digests and the counts that find old files all live in its log, and a dormant lane keeps them for hours.
- A stalled or idle lane's deltas would pin the link's log, so they would have to move to a lane's log after all. There would be two homes for a delta, and a restart would have to join them.
- One damaged file would cost every lane of a link.

An acknowledgement by link would save perhaps 600 of a `SET`'s instructions. But the owner must still raise each lane's mark, and the link's offset would then vouch for deltas that a fenced, frozen or full follower has dropped, unless each said otherwise. An acknowledgement should not be the default.

One buffer for both parities' frames would save one copy of bytes that are in the first-level cache. A link keeps its frames until its own peer has them, so each would need a list of shared pieces.

**What failed.** The profile showed a commit waiting for one cold line after another. So `0be56779` prefetched each lane's whole state six messages ahead, and the log's bitmap, entries and next record three ahead.
Leaving that out gave 1.06 (0.93–1.15) on `SET`s and 0.98 (0.91–1.04) on the mix. It cost about 1,500 instructions, and the prefetches only took over the wait. It was removed, but for the header's two lines and the last checksum.
