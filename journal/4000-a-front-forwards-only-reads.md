# 4000 A front forwards only reads

Subject: overload. State: current.

Any write, with a ticket or not, sends its client from a front to the owner.

**Problem.** A write had three paths, and each had to remember every guard. At a front, the client's socket was on one node and the lane's locks on another. So the owner never heard of a hangup, and the front could not tell a wait by design from a fault. Five finds lost confirmed writes that way, four of them with no fault: [4001](4001-a-write-left-at-a-front.md), [4002](4002-a-request-passed-one-that-a-front-had-redirected.md) and [4004](4004-a-closed-client-s-writes-trickled-through-a-front.md).

|option|verdict|
|---|---|
|Stamp each write with the owner's clock, and let it expire ([3000](3000-fronts-for-a-hot-slot.md)).|That was 0.4.0. A deadline is a guess: a dead front's clients write again within it, and a lock outlasts it.|
|Have the owner ask each front whether the connection is still open.|Built once, in 242 lines and two messages. It mended only the dead front, and none of the finds that need no fault.|
|Forward only writes with a ticket.|Tickets order late writes, but not a write against an earlier script that the front has redirected. The package for ioredis swapped 25 to 28 pairs of 30.|
|**Forward only reads.**|Chosen. A read that runs late, twice or for nobody does no harm.|

**Deleted.** The stamps, the owners' clocks, the age of a write, the expiry of batches, replies in several messages, `UNCERTAIN` at a front, and the front's copies of the guards against repeats and late writes. The message keeps its two fields, since protocol 4 is frozen. An owner declines a batch in which a front of 0.4.0 has put a write, and that front then redirects its client.

**Steering.** A write is never steered to a front, which would send it back while a later write ran. So an owner steers only a pipeline that is all reads, and no machine that has sent it anything else for the slot in the last 20 s.

## What it costs a hot key

- A machine that writes the hot slot pays one redirection, and one that keeps writing becomes direct: all its reads go to the owner, until 20 s after its last write. Machines are named in 1,024 groups, so it takes its group along.
- A key that every reader also writes therefore gets nothing from fronts, and is held to one node's rate. In [the event](3201-the-event-on-separate-machines.md) every machine both read and wrote, and fronts served 2 million reads a second. That load now needs gateways, which held it too. This follows from the design, and was not measured again.
- Pipelines of Jedis and `execAsPipeline` of node-redis hand that redirection to the application, as in any move of a slot.
- A client that writes at a front and never reads the reply follows no redirection, so its writes do not run. So fronts are now [off by default](5100-fronts-are-off-by-default.md).
