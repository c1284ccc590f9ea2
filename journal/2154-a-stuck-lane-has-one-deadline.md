# 2154 A stuck lane has one deadline

Subject: clients. State: current.

Once a lane has been stuck for 1.5 s, its writes are refused at once, so that they stall no healthy read behind them.

**The problem.** A test under load stopped the controller, and killed a node that had only parities. Every owner lived, and every read on a pooled connection was good. But 17 to 18% of reads timed out on connections that also carried writes, as those of ioredis and Lettuce do.

**The cause.** A follower that is out of reach counts as backpressure, however long that lasts. Each write was held for its own 1.5 s in the hope of a failover, and a connection's requests run in order.

## Options

|option|by reasoning|
|---|---|
|Run later reads ahead of the held write.|Replies must keep their order, so no reader would gain.|
|Remember that a write has timed out, until one succeeds.|With few writes the mark outlasts its fault, and the next failover would get no patience at all. A lane that is merely busy would be marked too.|
|Have each lane time its own stall.|It misses a lane whose owner is dead, and whose requests another node holds.|
|Time from the first request that is held for the lane.|Built first, and wrong. A cluster has hundreds of lanes, so at 2,000 requests a second many get their first write long after the fault, and each of those stalls a connection.|
|**Time from when the peer went out of reach.**|Chosen.|

At each tick a node notes which peers are out of reach, and since when. A lane is overdue if it is here, can save nothing, and has had a parity out of reach for 1.5 s, or if its owner has been for that long. Its state is asked again before each refusal, so service returns with the lane. Reads of a lane that is here keep their own deadlines.

## Reads of a stuck write

The writes that had run just before the stall stay unsaved for as long as it lasts. A read of such a key looks back, and shows what is saved. But a connection with any held reply was never let look back, since the unsaved write might be its own. That stalled connections in two more ways.

- A read that came just behind a *healthy* write waited 3 s. While some peer is out of reach, it now looks back unless one of its connection's held replies waits for that very lane.
- A read that does wait keeps the next from looking back, which then waits 3 s of its own, without end. So behind a held reply, a read that would wait for an overdue lane is refused instead. To refuse every such read broke a test of expiry, in which a lone read rightly waits for a write to be retracted.

|with, in the order built|good reads on shared connections, one run each|
|---|---|
|0.3.0|82 to 83%|
|a deadline from the lane's first held request|91.4%|
|looking back behind healthy writes|95.0%|
|refusing replies that would wait|95.2%, so this was not the cause that was left|
|the deadline from the peer's loss|100.0%|

**What it costs.** In a failover of over 1.5 s, a write that came late in it used to be held until it could run. It now gets `TRYAGAIN` or `MOVED`.

**What is left.** A write that had run before the stall was seen waits up to 3 s to be saved, and holds the replies behind it once.

**Test.** `a_write_to_a_lane_that_has_long_been_stuck_holds_up_nothing_behind_it`.
