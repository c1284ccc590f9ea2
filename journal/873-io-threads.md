# 873 I/O threads

Subject: speed. State: current.

A saturated node lends single reads and writes to other threads, and keeps the poller and every decision itself.

**The problem.** A node has one thread, and `stripewell server` gives it four cores. Without pipelining, three quarters of a request is system calls and encryption. So a server's peak was a third of that of Valkey with `io-threads 4`.

## Two designs

|design|verdict|
|---|---|
|**Lend a connection.** Each thread has a poller, and keeps its connections until one needs backpressure, or closes. An earlier prototype did this, and reached 363,000 to 422,000 requests a second, or 379,000 with TLS.|Not taken. The node's thread saves its `epoll_wait`, but no longer sees what it must. A probe ends only after a later look at the socket ([732](732-the-write-of-a-client-that-has-hung-up.md)), admission dates what waits in each socket ([791](791-one-rule-of-admission.md)), and a stop must know who has replies unsent. Each would need messages of its own between the threads. Output also counted as written while it lay in a thread's mailbox, outside the ledger.|
|**Lend one read or one write.** The event loop polls, decides, and sends the socket and its keys off with the job.|Taken. It costs the node's thread about 0.5 µs a request for polling, and one more handover.|
|Share lanes among threads.|Leases, the ledger, the outbox and tracking all assume one thread, and the simulator could not see the races.|

With the second design nothing has moved that a promise rests on:

- Events for a lent socket are noted, and applied when it is back. A hangup reaches the node at once.
- A request that no thread has begun to read is in the loop's own queue, which the survey of backlogs walks. The survey asks the kernel about lent sockets too.
- Output is copied to the batch, and stays in the node's buffer until the job says how much the socket took. So the ledger, backpressure and a stop see what they always saw.
- The only change in the node is one flag in the survey. Without it, a pipelining client whose replies were with a thread would have looked like one that does not read, and been left out of the overload.
- Output of over 64 KiB is written by the loop. At one batch for each turn, a fast subscriber would look slow.

**When.** A node lends once its thread is 85% busy for 20 ms with at least 100 reads, and stops after three windows in which all threads together worked less than that. At most 48 batches of 64 KiB are out, and fewer with few clients. Beyond that the loop does the work itself, within its usual slices. The ledger is charged for the batches.

## Figures

Three masters with four cores each, 5,000 connections a master, 400 requests in flight, 77% reads of 100 B to 4 KB. The parities share two more cores. Thousands of requests a second, as medians of three alternating rounds of one second, on a quiet machine with 32 Zen 3 cores.

||Valkey, `io-threads 4`|0.1.0|no threads|three threads|over Valkey|goal|
|---|---|---|---|---|---|---|
|the peak|444|||445|1.00|1.2|
|with TLS|287|117|134|422|1.47|2.0|
|reads of one key|170|||235|1.38|2.0|
|with TLS|126|55|65|238|1.89|2.0|
|TLS, 100 connections, 16 deep|2,053|540|680|807|0.39||

The threads alone give 3.1 times the peak with TLS, and 3.7 times on a hot key. They take 9% more CPU for a request, or 19% at 16 deep, where they gain only 19%.
At 7,222 requests a second a node, one with idle threads took no more CPU than one without: 65 µs a request against 70. Its median read was 114 µs against 90. We expected no difference, and have not explained that one.

|one change, with three threads|the peak|one key|
|---|---|---|
|none: 16 jobs in a batch, 20 µs of spinning|445|235|
|the loop never takes a batch itself|401|230|
|8 jobs|378|237|
|32 jobs|402|218|
|no spinning|428|254|
|no prefetches|395|205|

Rounds differ by about 10%, so only the prefetches and the loop's help show at all. The spinning was removed. These were switched by the environment until 77c61cc5.

## The roofline

Four cores at 20.3 µs a request allow 197,000 a second a node, and we reach 148,000, which is 75%. **The limit is the node's own thread**, at 6.7 µs a request. The I/O threads are then two thirds busy.
By a profile, most of that thread's time is commands and lanes, and copying leads it. Polling, the table of sockets and the copy to the batch take about a fifth. A goal of 1.2 needs 5.6 µs there, and 2.0 with TLS needs 5.2.

On a hot key, four cores at 14.7 µs allow 272,000, and we reach 86% of that. The rest of that goal is the kernel's TCP.

What is left to try: lending the writes to peers, which would put leases behind clients' batches; and giving a thread the reply's own buffer, which saves a copy, but moves its cache misses to where nothing prefetches.

## What went wrong

- The threads first started with the first job. They then took the affinity of a loop that had been pinned to one core, and gained nothing. They now start with the node.
- The loop first took a batch whenever one waited. That cost a fifth of the peak on a busy machine, since the loop is the limit. It now helps only after a turn in which nothing came back.
- Copying replies into a batch was a sixth of the loop's time, since another core had read those lines last. With `prefetchw` ahead of the copy, and [warm buffers](872-what-a-connection-keeps.md), it fell to a fourteenth on Zen 5.

## Tests

`every_connection_may_be_lent` runs the tests of hangups, stops, overload, tracking, subscribers and slow readers again with every read and write lent. One seed in five of torture, and one in three of the recorded check, does the same.
With `-lend`, the episodes `hung-up`, `late`, `join-drain` and `crashes` passed once each. None of the 120 writes that arrived after their clients had hung up undid a later one.

The simulator has no threads, but all that a node can see of them is that a write is reported in a later turn. One seed in seven does that, and checks that the output has not changed meanwhile.
