# 1640 A late close waits for its acknowledgement

Subject: clients. State: current. Replaces: 1372.

A write that could undo another is left unacknowledged for a moment, since only a kernel that has lost packets keeps its close back until then.

**Found** by the project itself, which had put it in the promises as an exception. A tester of gateways (a model) found it there too, as doors-1.

**How it showed.** With no fault, a connection of redis-py, valkey-py, go-redis or Jedis idled, wrote and closed unread. Its write was dropped every time, and Valkey runs it. Meanwhile any other library's late write ran after a short outage, which 0.2.0 had stopped.

**The cause.** [1372](1372-a-library-that-reads-every-reply-is-probed.md) took a silence and a name for proof of a timeout. A cancelled task and a process that exits close in the same way.

## What the kernel shows

A script lost a used connection's packets, closed it, and healed the path. The receiver read for 4 ms, and then acknowledged. This was Linux 7.3 on loopback with an MTU of 1,500, with one run of each.

|request|closed after|arrived unasked|arrived with the acknowledgement|
|---|---|---|---|
|40 B to 80 KB|no loss|all, and the close||
|40 B or 1 KB|0.25 or 0.35 s of loss|all, and the close||
|40 B or 1 KB|0.5 or 1.05 s|the request|the close|
|4 KB to 80 KB|0.25 to 1.05 s|one packet|the rest, and the close|

At loopback's own MTU, the first packet of a request of 100 KB is acknowledged at once, and shows nothing.

## The fix

1372 had rejected two rules, each by itself. Together they leave very little, and need no name.

1. **Could the write undo anything?** [842](842-a-harmless-write-needs-no-probe.md)'s table is back. If nobody has written the keys in the silence, the input runs at once. A gateway asks the keys' nodes, since the later write may have gone another way.
2. **Was it lost on its way?** Otherwise nothing of it runs or is acknowledged for about 4 ms. Any input or close in that time ends the test. What arrives one round trip after the acknowledgement is evidence of a delay, as a lost keepalive is.

[930](930-every-write-after-a-silence-is-probed.md) removed that table since every way to write had to mark it, and since it spared writes that were known to be late. It is now marked in the one place where commands run, and only chooses what to test.

|option|verdict|
|---|---|
|Go by lost keepalives alone.|It drops no healthy write. But the guide's own timeout of 1 s would let late writes through.|
|Drop every write behind a close whose key was written in the silence.|It stops more late writes. But clients that fire and forget at a shared counter would lose every increment.|
|Test after every silence, with no table.|Most writes of a game server follow a silence, and each would wait.|
|A table in each gateway.|A client that times out often comes back through another.|
|Count packets out of order, or read timestamps.|See 1372 and 930.|

## Figures

redis-py 8.2 idled, sent `INCR`, waited, and closed unread, 200 times for each cell. This was a dev build on four cores of a crowded machine, on loopback, before the two changes below.

|the key|closed after 0, 1, 2 or 10 ms: lost|after 2 to 8 ms at random: lost|median time of a write that is read|
|---|---|---|---|
|untouched, at a node|0|0|0.15 ms|
|untouched, at a gateway|0|0|0.36 ms|
|just written by another, at a node|0|12|5.9 ms|
|just written by another, at a gateway|0|3|6.3 ms|

Within one machine the answer to an acknowledgement arrives during the system call. So for a client with the server's own address, nothing later counts any more.
For other clients the window's slack went from 0.2 to 0.4 ms. With 0.2 ms, a crowded node saw only 29 of 50 closes in time that were sent on the acknowledgement. Of 100 real late writes none ran, but those were answered within the call. **No real network was tried**, since the test machine cannot delay a link.

## What is left

No rule can be exact, since a proxy can give a healthy client's packets and a late one's the same times. Both sides are known issues.

- A late write runs if its close comes with it, or if the server is too busy to time the close. So does one in a TLS record of several packets, and a script that makes its keys' names up.
- A healthy close can fall in the test's window of a round trip and 0.4 ms.

A late write whose key was only read meanwhile now runs after a short outage. It is linearizable, but 0.2.0 dropped it, and so did 1372 for its four libraries. They also dropped a late write whose close came with it. Both are the price of serving healthy clients.

**Cost.** Each write hashes its key and touches a cache line. A tested write takes about 5 ms longer. By 842, one key in 200 seems written after a silence of 2 s, at 1,250 writes a second. By arithmetic most do after a minute. The four libraries no longer wait 1 to 2 ms after every silence. A gateway spends one more round trip on a write after a silence.

**Tests.** `short_outages.rs` loses real packets, where the older tests only sent a write and a close in one. `any_library_may_idle_write_and_close_though_others_have_written_its_key` and `a_write_that_was_lost_in_a_short_outage_undoes_nothing_whatever_its_library` hold the two sides.
