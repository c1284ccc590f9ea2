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
