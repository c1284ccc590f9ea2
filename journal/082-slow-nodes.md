# 082 Slow nodes: who is slow, and when to leave it alone

Subject: failures. State: replaced in part by 2600.

Peers time each other, and a slow host is put on probation.

> **Replaced in part by [100](100-the-plain-policy.md):** a slow node is never replaced, and all its lanes leave by planned moves.

**Problem.** Every write waits for its parities. With 100 ms of delay at one node, or one that was stopped for 200 ms in every 225, the whole cluster's write p99 rose
to 200 ms and stayed there, while `status` said that all was well ([052](052-240-machines-and-large-nodes.md)).

## What to time

| option | verdict |
|---|---|
| The acknowledgements of frames, which the transport already times | An idle peer acknowledges at its next tick, up to 100 ms later. That is the very delay that we are looking for. |
| The `Held` of each delta | Exact, but it is work on every write, and a large delta is slow for a good reason. |
| Pings among all peers | New traffic, in a cluster that sends nothing when idle. |
| **Lease requests, and the controllers' probes** | Chosen. They are answered at once, a node with clients sends them fifty times a second, and timing one costs a comparison. |

Each node compares a peer with its own median peer, tick by tick. So a slow reporter, or a slow network, accuses nobody, and the heartbeat carries only the verdicts.

## What to do

| option | verdict |
|---|---|
| Acknowledge a write without the slow parity | Gives up the promise that a saved write survives m failures. |
| Drain the node | Protection never drops, but the node stays in every write's path until its lanes have been copied, through its own slow links. |
| Evict it | Writes are quick at once, at the price of one failure's slack until the rebuild ends. |

Both of the last two are used. A stripe evicts if it keeps k+1 whole lanes, and otherwise moves the lane, as it always does with one parity. The node stays *up* in the map,
with a mark beside `draining`. Calling it absent would have reused more code, but an absent node counts towards halting a stripe, and with no spare host its lanes would refuse writes.

## When not to

- **A hot key** would move with its lane. A count of requests would miss a costly script or a large value, so the test is CPU time: twice the pod's median, or 80% of a core.
  The price is that a host whose cores have become slow, and are therefore busy, is taken for a hot one.
- **Everything slow at once.** One host of a pod may be on probation, or two of sixteen or more. If more are suspects, none is added.
- **Whatever those miss** is slowed by the probation, which doubles for the pod and not for the node. A load that follows the lanes is chased after 0, 4, 8, 16 and 32 s.

**Wrong guesses.**

- That every tick of an unanswered question should count. One pause of a second then made a node slow as it woke, and kept it from catching up. In the simulator, 772 of 2,000 seeds
  found a slow node that way. A wait now counts for its first 250 ms and at its end, and 42 did.
- That comparing with the median peer was enough for overload. On eight separate machines, a flat-out bulk load put two healthy nodes on probation three times in 20 s, with answers of 42 to 99 ms.
  A saturated pod always has a longest queue. A delay must now be twice the pod's widespread hiccups ([083](083-timeouts-that-follow-the-pod.md)), or else last for 20 s.
  Two later bulk loads put nobody on probation, but ten calm minutes did ([057](057-slow-nodes-on-separate-machines.md)).

[performance.md](records/performance.md#failures-and-slow-nodes) has the results.
