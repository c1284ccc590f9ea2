# 085 The benchmark's own queue

Subject: testing. State: current.

An open loop sends when a request is due, whatever is in flight.

**Problem.** On 240 machines, `bench`'s read p99 grew from 0.7 s to 3.5 s before any fault, while a stock client's was 139 ms ([052](052-240-machines-and-large-nodes.md)).

**Cause.** In open loop, a connection carried one batch of at most 128 requests, and sent the next only when that had been answered. Each `bench` there had one connection for its reads to each node.
Its most popular key took a fifteenth of its requests, or about 1,100 reads a second. A connection that carries 128 for each round trip cannot keep up with that once a batch takes 116 ms, and a batch
of 128 values took that long on that network. The rest queued in the benchmark, which rightly timed them from when they were due.

That is arithmetic, since those machines were not run again. It was reproduced with no Stripewell at all: one Redis behind a relay that adds 140 ms to a round trip, and 1,400 requests a second for 15 s on one connection for reads and one for writes.

| `bench` | read p50 | read p99 | write p99 |
|---|---|---|---|
| one batch at a time | 2.55 s | 4.93 s | 340 ms |
| up to 4,096 requests in flight | 146 ms | 168 ms | 168 ms |

**Chosen.** An open loop now sends when a request is due, on an idle connection if there is one and otherwise on the least busy. More connections would only have moved the limit. A report also says how long any request
waited in the benchmark before it was sent, so that the next such queue shows as what it is.

**A second fault of the benchmark.** After a freeze it asked a random node for the map every 10 ms, and so soon asked the frozen one, and waited 250 ms for it. That went unseen while an eviction took half a second.
It now asks the nodes that are answering.
