# 3505 A lost probe passed for an answer

Subject: clients. Kind: bug. State: current.

A client that has hung up on a held write counts as still there only once its kernel has acknowledged the probe.

**Problem.** The recorded check saw a write undo a later one, in 1 of 23 episodes with fronts. It had waited at a front behind a slow read. Its client timed out, closed, wrote again elsewhere, and was then cut off from the front.

**Cause, by reading.** The node sends such a client an urgent byte, which a closed socket answers with a reset. No reset within 20 ms was taken for a client that has only shut down its sending side. [923](923-a-write-behind-a-lost-reply.md) covered a path that was already losing replies, but not one that loses the probe first. An owner had the same hole.

**Cure.** The driver looks every 10 ms whether the byte has been acknowledged. The write waits for that, or gets `TRYAGAIN` at its deadline. A half-closed client can wait 40 ms longer, and only after a fault. To keep the write's true age at a front would have mended only fronts.

**Tests.** `a_late_write_whose_probe_is_lost_undoes_nothing`, on real sockets. The simulator sends no probes.

## A gateway closed clients that had only unsubscribed

The same check found this. valkey-go sends `UNSUBSCRIBE` whenever it frees a dedicated connection. The gateway opened a subscriber's link for that, kept it, and closed the client when that link's node died, even in a transaction. It now answers such a request itself, and drops the link with the last subscription.
