# Ninety-six machines, and what a falling throughput means

**Problem.** Twelve machines are one pod, so nothing had shown that pods add up (`021`). We asked again for 240 servers, which with their load
machines and controllers make 304. At most 129 were on offer, and only once. We took 124: 96 servers, in four pods. For the next hour and a half there were
24 at most, and usually under eight, so 48 was not run, and neither size has the latest code. `docs/scale.md` has the figures.

**What held.** Nothing in the store, the benchmark or the checker had to change. The cluster formed in about a second. A controller took 0.08 of a core, against
0.05 at 12. A node at Kestrel's load took 0.33 of a core, against 0.39. No living node was evicted, even when saturated. A host's rebuild took 9.4 s against 22,
which is the 1/n of `004` that one machine could not show (`026`).

**What did not.** A saturated machine answered 40.6k requests a second at 16 deep, against 57.7k to 63.7k at 12. The suspects:

| suspect | evidence | verdict |
|---|---|---|
| The node does more for each request, with 23 peers and not 11 | It used 10.5 to 11.3 µs of CPU a request, against 8.9 to 9.4. But it was busy for under half of the time. | A part. |
| The controllers | They are on no request's path, and were nearly idle. | No. |
| Each server hears from more load machines | On 12 servers, 8 load machines gave 62.1k and 3 gave 63.7k. There were 24 at 96. | Not at 8; unknown at 24. |
| The tunnel, with more ends to serve | For the same CPU it moved 30k packets a second, against 46k, without pipelining. For Redis, 21k against 38k. | Likely. |
| The slowest machine | A closed loop's requests pile up at the slowest server. The worst of 96 had 0.62 to 0.86 of a core stolen, and the worst of 12 had 0.24 to 0.57. | Likely. |

Redis, which has no peers to write to, fell to 64-76%. Pods of 12 on 48 machines would have told the first suspect from the last two, but there were no machines for it.

**Which throughput to compare.** An open loop holds up better than a closed one, since its batches grow as answers slow down: 96 machines held 32.5k a machine, where
the closed loop without pipelining gave 8.1k. It would make the better-looking figure, if the limit on latency were chosen after the fact. The closed loops of `021` stay the
measure, and the open loop is shown beside them.

**Wrong guesses.**

- That a closed loop with Zipf keys measures the servers. At 96 it gave 22.8k a machine, less than the open loop held with the same keys. A load machine has ten connections
  to a node, so 160 requests in flight, and at 40 ms a round trip those carry 4,000 a second. Its hottest key takes 6% of its requests, and so sets the pace. At 12 it has 80 connections.
  That run is in `docs/results/machines`, and is left out of the comparison.
- That Redis on the same kind of machine is a steady yardstick. On three draws of 12 machines it gave 113k, 133k and 154k a machine at 16 deep, while Stripewell gave 64k, 58k and 57k, at
  three commits. Against the first of those Stripewell scales worse than Redis, and against the second better. Both are published.
