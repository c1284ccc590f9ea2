# 2500 Pages on connections of their own

Subject: rebuilding. State: current.

The bytes of rebuilds, fills, moves and scrubs are encrypted, sent, received and added up by two other threads. A source's own thread only copies them, so no other thread ever looks at a lane.

**Problem.** With 3 to 4 GB and a core for each node, a death took read p99 from 2 ms to 250 ms, for 36 to 45 s. 93% of a rebuild's CPU time was on the request threads, and a cold read needs k of those threads to answer.

## The design

[The design](../docs/design.md#gathers) has the protocol. These were the choices.

|question|chosen|not chosen, and why|
|---|---|---|
|Who reads the source's pages?|Its own thread copies them, in the step that names their versions.|A prototype had another thread read the lane's file, and then check that no write had come. That needs a hook before every change of a page, a guard against shrinks and dropped lanes, and a second way for nodes with no files. It also widens the time in which a write spoils a span. It copies too, only elsewhere.|
|Where do the versions travel?|On the link. The adder then knows nothing of the protocol, and a parity gets an owner's versions in order with its deltas. They also tell the heir when a timeout may begin.|With the pages, a source under a rate limit could not be told from a dead connection.|
|What if a connection breaks, or a peer is on a detour or speaks version 3?|The spans are asked for on the links, as before. That one fallback also serves conflicts, damage and new epochs.|Resending, or bulk connections through relays, would have been a second transport.|
|The threads' priority|Nice 5, `SCHED_BATCH` and a slice of 20 ms, so that a waking request thread preempts them.|Under `SCHED_IDLE`, clients can take all of a repair's time, and a starved thread can hold a lock of the kernel's or keep a killed node's sockets open.|
|How many threads?|One that sends and one that receives. The sums need no lock.|By arithmetic, one thread would be 80% busy at 580 MB/s each way.|

**A fill from any k holders** needs no scratch. The parity counts its own pages as one more snapshot. It takes that snapshot when the last source's versions arrive, and not when the pages do, so the threads' delays spoil nothing.
A parity page has no checksum of its own, so a fill from the other parity could have copied its damage. The adder therefore decodes the data lane that it has left out, and verifies that. This also fills a parity beside a stand-in that has no room, which used to wait for good.

**Even sources.** Each lane leaves out the holder for which the spans asked, times the number of source lanes on its host, are the most. The weights come from the map, so no message is needed.

## Tests

The simulator runs the same adder, on threads that lag by up to 10 ms. In 300 seeds, 142 had a span spoilt, 41 lost a gather with its connection, and 28 had sums outlive their gather.
The planted bug `fill-agrees` was caught by seed 6, and `fresh-gather-ids` by seed 65. 200 seeds missed `check-sources`, since they flip no bit during a fill, so `stripe/tests/races/gathers.rs` plants it.
That file also plays a write, a shrink and a new epoch between the copy and its use. The exhaustive search runs without gathers.

## Figures

One of ten nodes at 6+2 dies, under 5,400 requests a second each, with state directories and encryption. The machine had 32 virtual cores and nothing else to do, and the builds had no LTO. **Each row is one run**, and rows differ in size, so trust only large differences. No answer was wrong. Latencies leave out the first second.

|build|raw GB and cores of a node|protected, s|busiest source, MB/s|read p50, ms (calm)|read p99, ms (calm)|CPU s a GB|the loops' share|
|---|---|---|---|---|---|---|---|
|0.3.0|1, 3|10.0|96|0.15 (0.13)|3.1 (0.72)|13.0|95%|
|gathers alone, with the old pacer|1, 3|3.2|353|0.18 (0.14)|3.3 (0.58)|15.9|40%|
|with [the new window](2501-one-rule-for-the-window.md) and huge pages ahead|1, 3|2.1|507|0.21 (0.14 to 0.24)|3.4 (0.87 to 5.6)|13.3|30%|
|the same|3, 3|4.9|629|0.39 (0.13)|3.8 (0.62)|13.6|28%|
|the same, a second time|3, 3|5.7|520|0.36 (0.14)|3.4 (0.64)|15.3|30%|
|the same, with a second death halfway|3, 3|10.4|595|0.49 (0.12)|55 (0.57)|13.0|26%|
|0.3.0|0.7, 1|9.0|75|0.16 (0.13)|4.6 (0.64)|15.8|96%|
|the new window and huge pages ahead|2, 1|7.7|273|0.21 (0.16)|5.9 (0.59)|10.5|26%|

So a rebuild is four to six times as fast, and reads in it are no quicker than before. **The goals of twice the calm p50, five times the calm p99, and 12 CPU seconds a GB were missed with three cores.** Two deaths took about twice as long as one, where the goal was 1.3. They have twice the bytes to rebuild, and offers save only on stripes that have lost two data lanes. What offers gain alone was not measured.
The longest wait was 0.32 to 0.35 s, and 0.48 s with the second death. Memory stayed at 1.38 times the raw data. The nine sources sent from 2.67 to 3.08 GB.

On a noisier day, with 1 GB a node and one switch changed at a time:

|switch|against the default|
|---|---|
|No index first|p99 of 10 ms against 6.6 on one core, and 9.8 against 3.4 on three. The wrong guess was that so quick a rebuild had no more need of it.|
|No huge pages ahead|17.5 CPU s a GB against 13.3, and 3.1 s against 2.1. The calm before it was slower too.|
|`SCHED_IDLE`, on one core|p99 of 2.0 ms against 6.6, but 106 MB/s against 196.|

**What stands in the way.** In a profile of 1 GB a node, the senders took 9.3 CPU s, the receivers 7.9, and huge pages 0.7. Encryption is 3.4 of those, the kernel's copies about 3.7, and copies in and around rustls 2.1. A record layer that encrypted in place would save most of the last.
All copies on the request threads took at most 2.5 s, for about 8 GB sent. That is under 0.3 s a GB, or a sixth of a thread at 580 MB/s, and over 100 µs for a batch. It bounds what a read from another thread could take off them; that way was not built again to compare.
The tail is probably cold keys, which wait for k threads, and those copies. That was not isolated. The next things to try are smaller batches while a node has clients, and that record layer.

## Not done

A fill shares no read with a decode. Returns still copy their pages on the links. No real network was tried. Bulk connections can triple a peer's descriptors, which the limit on peers does not allow for.
