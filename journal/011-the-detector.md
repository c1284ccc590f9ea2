# 011 A detector that is quick on proof and slow on doubt

Subject: failures. State: replaced in part by 030, 101.

Proof of death replaces a node at once; silence needs witnesses and time.

> **Replaced in part by [101](101-one-estimate-of-trouble.md):** one estimate of the pod's trouble now sets the wait for silence.

> **Replaced in part by [030](030-overload-without-a-cascade.md):** the timeouts under congestion.

**Problem.** A crash must cost milliseconds. But evicting a living node spends redundancy and adds a rebuild to
whatever load made it look dead, and nodes send each other no heartbeats.

**Chosen.** The controller asks: a closed connection or 200 ms of silence has three pod-mates probe the node. A refused
port, or a new process at the address, evicts at once. Silence needs two witnesses and half a second. Between nodes
that all beat, stalled links are covered greedily, and the node common to most is blamed. The map's word on who is
away then explains those links for every controller, so two that hear differently do not take turns evicting each end.

Each guard below was measured by taking it out, on the pretend nodes of `crates/controller/tests/scripts`:

| guard | trial | without | with |
|---|---|---|---|
| Patience is half a second for each pod-mate that was late in the last 5 s, up to 3 s | 24 nodes, 100 pauses of 0.3-1.2 s, one after another | 66 evictions | 2 |
| A stripe's timers restart when it can lose a lane again | a pod of 24, silent for 15 s, back over 120 ms | 7 of 455 stripes lost a lane | 0 |
| A controller that did not write the last version hangs back 40-80 ms beyond the usual pace | 3 controllers, 10 crashes and joins | 598 lost swaps for 358 changes | 0 for 326 |

The guards were taken out together, in one build. The price of the first is that a real silence soon after other
trouble in its pod can take up to 3 s to evict. Proof is never delayed.

**An evicted node that returns** gets no lanes until probes of all its links have been answered for 1 s, doubling
with each relapse to 8 s. A plain timer would hand lanes back across a link that is still broken.

**A controller that hears under half the nodes** evicts none for silence. It still halts stripes, which costs nothing
that cannot be undone, unless another controller contradicts it.

**Cost.** Beats are not scanned for: a review of the members runs every 50 ms, and the stripes are planned only on
news, or once a second. At 1,000 nodes that and 10,000 beats a second took 5-6% of a core, and two crashes took 8
changes (the tests' build, on a busy machine, without sockets).

**Wrong guess.** That the cost in calm was the one that mattered. With 1,000 real processes on a machine that was already
overloaded, nearly every node was late or blamed, counting each one's late neighbours was quadratic, and the
controller stalled for up to 3 s at a time. Reviews are now linear, and lesser news than a crash waits 20 µs a node.

**Found by random faults** on the pretend nodes: a node that was drained while evicted was never used to relieve
stand-ins; and once it was, its moves were cancelled for its being drained, and started again, for ever.
