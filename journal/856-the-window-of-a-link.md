# 856 The window of a link

Subject: overload. State: current.

Each follower grants its peer a window of deltas in every frame, which replaces two of the nine controls that could hold a write.

**Problem.** Nine controls could hold a `SET`, each added for one failure. None of them asked the follower. The bound on all links together let one slow link stop every lane of its node, and the [write window](295-writes-that-queued-for-a-minute.md) began only once a write had waited a second.

**Design.** The header of a frame has the window beside the acknowledgement. The follower grants what has lately arrived in about 0.4 s, at least 64 KiB, and at most an equal share of a quarter of its allowance.
The owner counts each delta until the link has delivered it, and holds a lane's writes while a window of that lane is full. One write may always go.
By Little's law a delta then queues for about 0.4 s on any link. There is no slow mode, and the write window's three durations are gone.

|control|now|why|
|---|---|---|
|the write window of each lane|replaced|The window does its work from the first write.|
|the backlog of all links|replaced|The window bounds each link. A node with twice its share unsaved takes only writes of up to 8 KiB, so that it cannot send a long one in every lane.|
|a lane's unsaved bytes|stays|It bounds a tail, a look back and the reserve in the tmpfs. It also holds when deltas are delivered and not saved, as in an epoch that is not confirmed.|
|the node's unsaved bytes|stays|That is the owner's own memory, which no follower knows.|
|permits|stay|A write can be 32 MB, and must have room at all its followers at once. To ask for a larger window, in an order that cannot deadlock, is a permit by another name.|
|claims|stay|They are for pages, which never drain, and their answer is `OOM`.|
|room in the tmpfs|stays|It concerns one lane's files, and refuses where a window waits.|
|the backup's log, and the debt of compaction|stay|No follower has a part in them.|

**Rejected by reasoning.**

- Counting a delta until it is *held* would have replaced the node's unsaved bytes too. But a lane whose follower is frozen or has fenced it gets no acknowledgement over a healthy link. Its deltas would fill the window of every other lane there.
- Limiting what a link transmits, as QUIC does, would put leases behind deltas that wait, and a follower would still have to keep a large delta until the other follower had it.
- Shares in proportion to each peer's traffic never even out, since traffic follows the share.

**Cost.** Four bytes a frame. After a quiet second, a burst of a megabyte to one follower takes about four more round trips, and a write that waits for another lane's deltas tries again after 2 ms. The run in namespaces of 295 was not repeated.

**Tests.** `a_link_has_few_writes_in_flight_until_it_has_delivered_more` in the simulator, and those in `transport/window.rs`. The simulator's overload of a thin link and the real tests of the memory bound pass unchanged.
