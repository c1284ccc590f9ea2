# 038 More than one pod, and what a falling throughput means

Subject: machines. State: replaced in part by 052.

48 and 96 machines: the tunnels limit throughput, for Redis too.

> **Replaced in part by [052](052-240-machines-and-large-nodes.md):** the scale reached.

**Problem.** Twelve machines are one pod, so nothing had shown that pods add up (`021`). We asked again for 240 servers, which with their load machines and
controllers make 304, and were turned down twice. At most 129 were on offer, and only once: that gave 96 servers, in four pods, at `2b78a88`. Later 59 were, which
gave 48 and then 12 at `9527ab3`. `docs/scale.md` has the figures.

**What held.** Nothing in the store, the benchmark or the checker had to change. Each cluster formed in a second or two. A controller took 0.08 of a core at 48 and at 96,
against 0.05 at 12. A node at Kestrel's load took 0.33 of a core, against 0.37. A host's rebuild took 25 s in a pod of 24 against 42 s in a pod of 12, which is
most of the 1/n of `004` that one machine could not show (`026`).

**What the work on outages gave here** (`033` to `035`). Twelve machines of 2.6 GiB at Kestrel's load, or half of it for the rack; one run each:

| longest read, longest write, and time to protection, in s | `3a66706` or `2e2e35f` (`021`) | `6edf9fd` | `9527ab3` |
|---|---|---|---|
| a process is killed | | 1.3, 2.4, 53 | 0.9, 0.8, 43 |
| a host loses power | 1.4, 4.0, 60 | 1.8, 2.7, 52 | 1.4, 1.5, 42 |
| a rack loses power | 8.3, 8.7, 124 | 7.7, 8.5, 72 | 4.9, 5.0, 80 |

In the last two columns the host was cut off first, so that no reset told of its death. Writes no longer wait much longer than reads.

**What did not hold.** A saturated machine answered 46.9k requests a second at 48, 16 deep, against 71.9k at 12. The suspects:

| suspect | evidence | verdict |
|---|---|---|
| The node does more for each request, with 23 peers and not 11 | It used about 9 µs of CPU a request, against 7.4. But it was busy for under half of the time. | A part. |
| The controllers | They are on no request's path, and were nearly idle. | No. |
| Each server hears from more load machines | On 12 servers, at `6edf9fd`, 8 load machines gave 62.1k and 3 gave 63.7k. | No. |
| Each load machine serves six servers at 48, and four at 12 | It sent 281k requests a second at 48 and 287k at 12, so it may be the limit at both. But 8 did no better than 3 at 12, and at 96, with four servers each, the fall was alike. | Perhaps a part, at 48. |
| The tunnel, with more ends to serve | Without pipelining it moved 31k packets a second, against 48k, for nearly the same CPU. For Redis, 19k against 40k. | Likely. |
| The slowest machine | A closed loop's requests pile up at the slowest server. In one run at 96, the median server had 0.33 of a core stolen, and the worst 0.74. | Likely. |

Redis, which has no peers to write to, fell further, to 49%, though it did better at 96, with more load machines. Pods of 12 on 48 machines would tell the first suspect from the rest; that was not run.

**Which throughput to compare.** An open loop holds up better than a closed one, since its batches grow as answers slow down: 48 machines held 43k a machine, where
the closed loop without pipelining gave 8.7k. It could make the better-looking figure, if the limit on latency were chosen after the fact. The closed loops of `021` stay the
measure, and the open loop is shown beside them.

**Wrong guesses.**

- That a closed loop with Zipf keys measures the servers. At 96 it gave 22.8k a machine, less than the open loop held with the same keys. A load machine had ten connections
  to a node, so 160 requests in flight, and at 40 ms a round trip those carry 4,000 a second. Its hottest key takes 6% of its requests, and so sets the pace.
  That run is in `docs/results/machines`, and is left out of the comparison.
- That Redis on the same kind of machine is a steady yardstick. On four draws of 12 machines it gave 113k, 133k, 136k and 154k a machine at 16 deep.
- That the guard against cascades (`030`) would make twenty nodes a machine usable. It stops the cascade, but the bulk load still gave up, with 120k of its 600k keys saved.
  The cluster held 120k. An open loop was then started with `--loaded` all the same, and so called the keys that were never written missing, 141,149 times. That run
  says nothing of right answers, and only its longest wait is used. The verdict at 240 nodes is that of `torture --at`.
