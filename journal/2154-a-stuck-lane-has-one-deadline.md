# 2154 A stuck lane has one deadline

Subject: clients. State: current.

Once requests have been held for a stuck lane for 1.5 s, its writes are refused at once, so that they stall no healthy read behind them.

**The problem.** A test under load stopped the controller, and killed a node that had only parities. Every owner lived, and every read on a pooled connection was good. But 17 to 18% of reads timed out on connections that also carried writes, as those of ioredis and Lettuce do.

**The cause.** A follower that is out of reach counts as backpressure, however long that lasts. Each write was held for its own 1.5 s in the hope of a failover, and a connection's requests run in order.

## Options

|option|by reasoning|
|---|---|
|Run later reads ahead of the held write.|Replies must keep their order, so no reader would gain.|
|Remember that a write has timed out, until one succeeds.|With few writes the mark outlasts its fault, and the next failover would get no patience at all. A lane that is merely busy would be marked too.|
|Have each lane time its own stall.|It misses a lane whose owner is dead, and whose requests another node holds.|
|**Time from the first held request, and ask the lane's state.**|Chosen.|

A lane enters the list when a request is first held for it, and leaves at the first tick at which it is not stuck. It is stuck if it is here and a follower is missing or out of reach, or if its owner is out of reach. That is asked again before each refusal, so service returns with the lane. Reads of a lane that is here keep their own deadlines.

**What it costs.** In a failover of over 1.5 s, a write that came late in it used to be held until it could run. It now gets `TRYAGAIN` or `MOVED`.

**What is left.** A write that had run before the stall was seen waits up to 3 s to be saved, and holds the replies behind it once.

**Test.** `a_write_to_a_lane_that_has_long_been_stuck_holds_up_nothing_behind_it`.
