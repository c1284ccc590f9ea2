# 4001 A write that was left at a front undid a later one

Subject: clients. Kind: bug. State: current.

A write that a front had forwarded ran after its client had left and written again.

**Found by** fronts8-1, record8-1 and k1.

**How it showed.** A client sent a long request and a `SET` to a front, closed, and wrote the key again. The old value came back when the long request ended, in every round, with no fault. A write that the front still held was dropped instead. With k1, the front died, and its write arrived 70 ms later.

**Cause.** The owner never heard of a hangup at a front, so the writes behind the first claimed no keys. A batch's deadline was off behind a lock, and 0.2 s long otherwise.

**Fix and cost.** [A front forwards only reads](4000-a-front-forwards-only-reads.md).

**Test.** `a_front_forwards_no_write`. The recorded check no longer excuses a late write in a slot with fronts.
