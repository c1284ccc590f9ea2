# 089 Few peers, and a rebuild that stays wide

Subject: map. State: replaced by 128.

Form a ring, and prefer existing links, so that a node has eight peers.

> **Replaced by [128](128-parity-nodes.md):** groups with parity nodes have taken the place of the ring.

**Problem.** In each turn a node sends a packet to every peer for which it has deltas or acknowledgements. In a pod of 24 it had 23 such peers, and with four nodes
a host 92, which cost 17% to 30% of its operations ([023](023-a-chain-and-the-number-of-peers.md)). Small pods have few peers, but a rebuild then reads from as few.

These are two different graphs. Deltas pass only between a data lane and a parity, while a rebuild also reads the other data lanes. So a layout
can be sparse in the first and dense in the second. A parity has k sources, so no node can have fewer than k peers.

## The layout at formation

Each layout is one pattern, turned round a ring of 24 nodes at 6+2. `423e1a9` could be given any pattern, and `6f4f415` removed that.

| layout | peers | a rebuild reads from | the busiest is in this share of the lost stripes | fatal triples | operations a CPU second, 16 deep | a rebuild, s |
|---|---|---|---|---|---|---|
| at random, as before | 23 | 23 | 39% | 100% | 69.9k (69.6–71.1) | 0.98 (0.95–1.03) |
| three groups of 8, as `--pod-hosts 8` gives | 7 | 7 | 100% | 8% | 92.1k (89.6–92.6) | 2.18 (2.16–2.19) |
| twins: the two parities have the same six peers | 6 | 15 | 100% | 27% | 86.1k (83.9–87.3) | 1.34 (1.33–1.34) |
| eight neighbours: `DDDPQDDD` | 8 | 14 | 88% | 25% | not run | not run |
| **two runs: `DDD...PQ...DDD`** | 8 | 22 | 63% | 46% | 80.7k (77.1–85.3) | 1.26 (1.25–1.27) |
| split runs: `D.DD...PQ...DD.D` | 10 | 23 | 50% | 57% | as two runs, at a noisier time | not run |

A fatal triple is a set of three hosts that share a stripe. The timings are three runs of `measure speed/pipelined-24 speed/protection-24`, in plain builds,
with 24 nodes on 16 cores and 0.5 GB raw each for the rebuild. Without pipelining, two runs gave 19.8k (19.5–21.0) against 18.3k (18.2–19.9).

So two runs gain 15% and 8%. Twins and groups gain more, but make one node needed for the whole of another's rebuild: a slow twin would set its pace.
The rebuilds above were all bound by the limit of 300 MiB/s that a node then had, and so follow the busiest node's share.
That limit has since become 1 GiB/s. The chosen layout then took 0.65 s, in one run of `0a0db12` on an overloaded machine, and the others were not timed again.

The pattern is searched for, since racks rule some out: the fewest peers, among those that need no node for over two thirds of a rebuild.
Where hosts have several nodes, each plane is a ring with its own order of hosts. With four, a node still has 8 peers, the busiest host is in 47% of the lost
stripes, and 92% of the triples are fatal. Planes in one order would keep the 46% and the 63%; we preferred the rebuild, since a pod has had 100% until now.

## Keeping it

A ring that is worked out from the members would shift at every join. We tried two ways that need no ring after formation, first in a model of the map.

- **A local search** that moves or swaps any lane whose links are thin. It kept 7.8 peers a turn through 20 replacements, but made 11,516 moves,
  five times what those needed, and raised the busiest node's share to 72%. From a random start it stopped at 10.7. It was not built.
- **No move for the links' sake**, but a choice among the moves that are due anyway: the nth lane on a link costs 1/n. That kept 8.6 with 2,257 moves, and was built.

A link that few lanes use is seldom in a turn. So these are the peers that a turn of 32 messages reaches, from `cargo test -p stripewell-controller peers::`:

| 6+2, no racks | before | now |
|---|---|---|
| 24 nodes, as formed | 17.1 | 7.7 |
| after a death | 16.7 | 8.9 |
| after all 24 have been replaced, one at a time | 17.1 | 9.2 |
| then two drains | 16.3 | 10.2 |
| then eight joins | 16.4 | 11.5 |
| formed with 10 nodes, and grown to 24 | 16.0 | 11.6 |
| 24 hosts of four nodes, as formed | 26.2 | 7.8 |

The price is 13% more moves in growing from 8 nodes to 64 one at a time: 3,393 against 3,008. Fatal triples creep up too, to 78% once every node has been replaced.
Forming 1,000 nodes at 20 to a host took 0.95 s instead of 0.40, on a busy machine.

## Wrong guesses

- That the cheapest move was all that mattered. The real planner first lost the layout, at 13 to 14 peers where the model had 8.6. It filled a new node's data lanes
  before its parities, and data lanes alone do not show whose place the node is taking. With parities first it was 10 to 11. The rest came from lanes that moved between
  old nodes, to one that was barely under the mean, while the newcomer was busy.
- That eight nodes could have a ring too. At 4+2 it gives 5 peers for 7, and may gain a tenth; that day, runs of one layout differed by more.
  But two lost hosts then leave no choice of where their lanes go, and a node was 13% from even in slots, over the 10% allowed. So a pod needs 2(k+m) nodes for a ring.
- That moves could always even out a ring. With 24 hosts in seven racks at 4+2, a node stayed at 64 data lanes for a mean of 85. Such a pod is dealt lane by lane instead.
