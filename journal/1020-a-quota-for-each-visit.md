# 1020 A quota for each visit

Subject: overload. State: replaced by 2650.

An overloaded node runs only a quota of each connection's input and refuses the rest, because a limit on a request's age does not bound how long its refusal takes.

## The problem

With [910](910-how-long-a-request-may-queue.md), a short CPU still missed its goals. Its guess was that refusals cost too much. A profile at three times capacity showed that all of a refusal's own code took about 8% of the core, and the kernel 76%. There were three other causes.

**A round grew with the load.** A request is refused when the node comes to its connection, and each visit ran all that was under 500 ms old. At three times capacity such a round takes 1.5 s, and at five times 2.5 s.
So the refusals themselves came after the clients' timeout. With 32 nodes on one core, 130,000 requests a second caused 81,000 timeouts and 1,040 dials a second.

**A node that is behind is short of memory.** Each of 240 connections was then held to about 5 KiB of replies, so one batch took several writes and several visits.

**A busy wait was taken for a failover.** A wait of over 200 ms did not count as evidence. Between starved nodes a lease takes that long, so an overload was noticed 1.5 to 4 s after it began.

## The design

|rule|reason|
|---|---|
|A visit runs a quota of bytes, from the oldest request that is not too old. The rest of the input is refused.|It bounds the round. It is no rate, so the node never idles for it.|
|The quota shrinks while a quarter of the backlogs are over 500 ms old, and grows while they are under 250 ms. Full sockets hold it at 8 KiB.|The longest safe round makes the largest batches.|
|A quota under 8 KiB is saved up: one connection runs a whole batch, and the next few one request each.|Half of a pipeline is of little use. A pooled connection is never over its quota.|
|A hot slot's requests are the only ones that the quota refuses.|That slot goes first, as before.|
|Nothing is hashed or prefetched for a request that will be refused.|That was over half of a refusal's own cost.|
|Under pressure a connection may have 64 KiB of replies, while the clients' buffers are under three quarters of their limit.|A batch goes out in one write.|
|A wait counts as being busy for 600 ms.|It still cannot add up to the second that begins an overload.|
|With 128 backlogs or more, surveys come every 100 ms.|They took 11% of the shared core.|

## Each step

Cells are thousands of good answers a second, from single runs on a shared machine, where runs vary by a third. Each row includes those above it. No answer was wrong.

|one node, 240 connections; offered|80|160|240|
|---|---|---|---|
|910|74|69|56|
|the quota, and no prefetch for refusals|59|55|44|
|room for a batch's replies|69|67|65|
|for comparison: no limit on memory at all|67|71|65|

|32 nodes on one core; offered|40|70|130|timeouts a second, at 40 and 130|
|---|---|---|---|---|
|910|24|23|14|6,951 and 81,412|
|the quota, aiming at 250 ms|26|37|25|5,871 and 36|
|aiming at 500 ms, with fewer surveys|31, 34|32, 32|29, 33|4,500 and 2,725|
|busy waits of 600 ms|37|48|43|79 and 0|

So the quota does nothing for the one node, whose rounds were short already. The last row's cores were plainly faster than the others'.

**In a rebuild.** Ten nodes shared a core and 330 MB, and were offered twice their capacity. One was killed. Good answers stayed between 43,000 and 65,000 in every second, as before the kill, with no timeout. The cluster was protected again after 29 s, of which 25 were in the overload.

**With 5,000 pooled connections** and a pool's timeout of 50 ms, a node with 0.4 of a core served 10,300 a second at 25,000 offered, and 8,000 and 8,200 at twice and three times that. It refuses nothing there, since the queue is in the clients.

## On a quiet machine

56c99220 and 0.1.0 ran alternately on 32 Zen 3 cores, three times, with the shapes side by side. The host kept the machine waiting for about 5 s in the new build's last two runs, and for 0.2 s in its first.

|share of the best goodput that is kept|goal|0.1.0|56c99220|
|---|---|---|---|
|one node, offered 160,000 a second (about 2x)|80%|35, 37, 34%|100, 80, 89%|
|the same at 240,000|80%|29, 30, 30%|89, 67, 71%|
|six clients at 60,000 (about 2x)|80%|45, 36, 34%|100, 77, 83%|
|the same at 90,000|80%|11, 15, 15%|77, 64, 61%|
|32 nodes on one core at 70,000 (about 2x)|80%|10, 16, 7%|100, 63, 98%|
|the same at 130,000|70%|4, 3, 2%|100, 85, 68%|

Every run of the new build was 100% good afterwards, where 910's were as low as 80%. Offered 80,000, the one node served 72,000 to 80,000, and 0.1.0 58,000 to 69,000. So it no longer serves less near capacity.
**The goal at twice capacity is met in seven runs of nine, and that at the highest load in three.** Sending and receiving refusals is what remains.

The project's own `measure overload` had one quick run on eight shared cores. At 2x it gave 0.66 for a crowd and 0.34 for a few clients, and Valkey 0.40 for both. Its generator was blamed, [wrongly](1111-goodput-at-fixed-loads.md).

## What failed

|attempt|result|
|---|---|
|Let the evidence of an overload fade at a quarter of the rate.|4,025 timeouts a second at the onset, against 3,965.|
|Count waits of up to a second as busy.|No timeouts, but refusals began at 25,000 a second, which the other runs served. A failover's holds could also add up.|
|Never refuse a request that has already waited for a probe or a lease.|Writes, which wait more, got 0.83 of the reads' share in place of 0.80, and there were more timeouts.|
|Follow the median backlog.|The most goodput, 38 and 40, with 3,000 to 7,000 timeouts a second.|
|Shrink or grow at one threshold.|The quota swung between 200 B and 28 KB. Hence the band.|
