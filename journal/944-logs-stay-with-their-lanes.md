# 944 Logs stay with their lanes

Subject: speed. State: current.

Logs, stable marks and acknowledgements by link were bounded again and not built: once a lane's record is prefetched, a link's log saves about 10 ns of waiting for a delta.

**Question.** The model has one log for each link, and the product one for each lane. [854](854-a-short-way-for-deltas.md) bounded the gain at 1.16 on `SET`s. How much of that needs the other design?

The program of [941](941-prefetching-a-batch-of-deltas.md) placed its records in four ways. Cells are ns a delta, on the quiet Zen 3 machine and the shared Zen 5.

|records|prefetched as before|prefetched as now|
|---|---|---|
|in each lane's log|420, 507|352, 335|
|the same, written past the caches|384, 453|371, 347|
|one after another, in a link's log|396, 492|344, 340|
|all in one hot buffer, which is no log at all|355, 432|321, 317|

A link's log must hold all that is in flight too, so each of its bytes is also written once in a round trip, and is as cold. Every variant touched each lane's header, since the model stores a position for each lane too.

What remains is instructions, of 34,200 for a `SET` on three nodes. They were counted in today's code, and each figure assumes that the new design would cost nothing.

|by link|saves at most|price|
|---|---|---|
|logs and stable marks|about 2,000: the allocator, the slots and their hashes, and the owner's second commit|A new format. A stalled lane's deltas would need a second home, and one damaged file would cost every lane of its link.|
|acknowledgements|about 600|The owner must still raise each lane's mark. A link's offset would vouch for deltas that a fenced, frozen or full follower has dropped.|
|one buffer for both parities|about 450, with one copy|Each link would keep a list of shared pieces, and the kernel would gather them. A delta is already built and hashed once.|

That is under a tenth of a `SET`, and about 5% of the mix, which [is 0.58](940-a-write-beside-the-model.md) where 0.8 is wanted. It would not decide the goal, and would put every rule of restarts and returns at risk.

To put off the owner's commit of its stable mark was rejected too. A restarted owner could then take a saved write for an unsaved one, and retract it.
