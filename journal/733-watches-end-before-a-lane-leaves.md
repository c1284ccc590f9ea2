# 733 Watches end before a lane leaves

Subject: clients. State: current.

Before a planned change of owner, the controller gives the owner notice, and the owner holds new watches until the open ones have ended.

**The problem.** ioredis routes `MULTI` by its latest map. If the lane moved after the `WATCH`, the new owner runs the transaction with no watch, and cannot know. A separate check saw that once or twice in each episode of drains.
A plain command inside go-redis's `Watch` gets `MOVED` at such a moment, and go-redis does not follow it: 4 errors in an episode of 260,000 requests. Redis has both faults. They were at first written down as limits.

## The design

- A node's heartbeat says whether any client has ever used `WATCH` on it. If none has, nothing changes.
- Otherwise a plan that would finish a move, or give a lane back, sends `EndWatches` instead.
- The owner makes new watches of that lane wait, and serves all else. It reports the lane once no watch is open, or after 0.7 s, since a client may leave a watch open for ever.
- The controller then changes the map, and the waiting `WATCH` gets `MOVED`. With no report it goes ahead after 1.1 s. With no change the owner lets watches in again after 1.4 s.

No protection is spent: a stripe that is short of places takes its lanes back at once, and no failover waits. A stand-in may refuse writes for that much longer.

|option|why it lost, by reasoning|
|---|---|
|The old owner applies the new map late.|Other nodes already send clients to the new owner, and messages of the new epoch stall the owner's links.|
|The old owner serves on before its handover.|The same clients are misled, and a retiring lane would have to take writes.|
|Hold watches for as long as the lane is being copied.|It needs no message, but a copy can take minutes.|

## What is left

ioredis still loses a watch if its node fails, or if the watch stays open for 0.7 s after the notice. So it does if a node's very first `WATCH` meets a change that is already being voted on.
A transaction that reaches the old owner fails cleanly. One that goes straight to the new owner cannot be told from an unwatched one.

**Tests.** `a_lane_is_neither_moved_nor_given_back_until_its_open_watch_has_ended`. The workloads of ioredis and go-redis in `planned_operations.rs` keep watching while lanes move.
