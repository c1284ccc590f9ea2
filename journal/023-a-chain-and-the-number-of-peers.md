# 023 A chain through the parities, and the number of peers

Subject: speed. State: current.

Send a delta to each parity, not through a chain; fewer peers are what pays.

**Problem.** Segments are the cost ([022](022-epoll-against-io-uring.md)), and a write takes four between nodes: a delta
to each parity, and an answer from each. A chain takes three: owner to P, P to Q, Q to owner. With 23% writes and nothing
gathered, that is 1.69 messages sent for each operation instead of 1.92, or 12% fewer.

**What was built.** `147c3b2`, removed in `ab43f11`. P passes each delta on and stays silent, and Q's answer counts for
both. Pages that Q asks for go through P too, or they would overtake deltas. It is right only while nothing fails.

**Measured** as in 022, at 4+2, with every cluster on the same six cores, unpinned, and 384 client connections in all.
Closed-loop figures are operations for each server CPU second, over those of fan-out at 8 nodes: three fresh sets of
clusters, running at the same time. Light load is 31 runs in turns, at 40,000 a second in all, good to about 0.03.

| | no pipelining | 16 deep | light load | its write p50, us | its write p99, ms (quartiles) |
|---|---|---|---|---|---|
| **fan-out**, 8 nodes | 1 | 1 | 1 | 272 | 1.7, 4.0, 7.4 |
| chain, 8 nodes | 1.01, 1.01, 0.96 | 0.87, 0.91, 0.87 | 1.05 | 334 | 1.3, 3.8, 8.2 |
| **fan-out**, 24 nodes | 0.52, 0.49, 0.52 | 0.51, 0.51, 0.51 | 0.70 | 383 | 2.3, 6.0, 12.8 |
| chain, 24 nodes | 0.49, 0.44, 0.49 | 0.48, 0.51, 0.50 | 0.71 | 358 | 2.2, 4.7, 8.0 |

An earlier build gave the chain 1.04, 1.13 and 1.00 at 8 nodes without pipelining, and 0.91 to 0.93 with it. At six nodes
it gave 1.02, 0.99 and 0.93, and 0.92 to 0.93. The tails are the host's, and separate nothing.

So the chain saves a few per cent when there is CPU to spare, and loses 7-13% at 8 nodes or fewer when there is most to
do. We had counted messages, but a link sends all of a turn's messages in one segment, and under load the answer that the
chain saves was mostly riding with deltas anyway. Without pipelining, data segments for each operation, the request
included, fell only from 2.57 to 2.51 at 8 nodes, and from 3.11 to 2.89 at 24. We did not profile the loss at depth; every
write does wait for a third hop.

**What it would have cost the protocol.** None of this was built.

- An owner's stream to Q is one ordered link, and [003](003-takeover-and-decode.md) leans on that everywhere. Folds,
  answers, joins and cuts would all have to go through P, which doubles the rebuild traffic that is meant for Q.
- When P dies, the owner must learn Q's position and send the rest again, while P's last relays may still arrive. That
  is a second kind of fence, with a cut-over whenever a parity or a planned move joins or leaves the chain.
- A new owner's fence could overtake its predecessor's deltas inside P. Q would refuse them, rightly, but fences would
  have to be kept for the origin of a message rather than for its sender.
- Silence from Q would no longer say who is at fault, so the owner's evidence for the detector would blur.
- A write would wait for m + 1 hops instead of two, which is felt between racks and at m = 3.

**Choice.** Fan-out.

**The number of peers.** Going from 8 nodes to 24 halved the work done for each CPU second. Part of that is four
processes to a core, which Redis pays too. To tell the two apart, the 24 were also run as three pods (`--pod-hosts 8`).

| operations a CPU second, over the same store's at 8 nodes | peers | no pipelining | 16 deep | segments an operation |
|---|---|---|---|---|
| 8 nodes | 7 | 1 | 1 | 2.57 |
| 24 nodes in three pods | 7 | 0.63, 0.59, 0.63 | 0.69, 0.73, 0.73 | 2.84 |
| 24 nodes in one pod | 23 | 0.52, 0.49, 0.52 | 0.51, 0.51, 0.51 | 3.11 |
| Redis, 24 nodes | 0 | 0.75, 0.81, 0.70 | 0.82, 0.87, 0.81 | |

So 23 peers rather than 7 cost 17-18% without pipelining and 25-30% with it: a turn's deltas are spread over more links,
and fewer share a segment. That is more than any choice of loop or route was worth. It is the price of a rebuild that is
spread over 23 nodes, and `--pod-hosts` sets it. Nodes with a core each, and fuller turns, were not measured here.
