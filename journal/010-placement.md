# 010 Placement: lightest first, ties by lot

Subject: map. State: current.

One rule places every lane: the lightest node that the failure domains allow.

**Problem.** Lanes must stay within 10% of even through formation, failures, joins and drains, with one lane of a
stripe to a host and at most m to a rack. A node's stripe-mates must be its whole pod, or its rebuild falls on a
few. And any controller must be able to carry on a plan that another began, from the map alone.

**Chosen.** One rule places every lane: the lightest node that the domains allow, data and parity counted apart.
Load is counted in slots, not bytes, so it never drifts and nothing is moved to and fro. Every planned move lowers
a sum of squares, so moves come to an end. Bytes only veto: a node without room is passed over.

**Ties** are most of the choices, since all lanes are alike. At 240 nodes in 12 racks, 2,640 pairs could share stripes:

| ties go to | pairs that share a stripe | stripes that a pair shares |
|---|---|---|
| the lowest node | 1,296 | 34 to 103 |
| one round of FxHash of the lane and the node | 2,640 | 6 to 50 |
| **two rounds, with a shift between** | 2,640 | 11 to 39 |

**As formed**, at 4+2 (the tests' build, on a busy machine). The figures are the worst node's distance from the mean.

| nodes | stripes | time | map | slots | parity lanes | all lanes |
|---|---|---|---|---|---|---|
| 8 | 128 | under 1 ms | 8 KB | 0% | 0% | 0% |
| 24 | 409 | 3 ms | 26 KB | 1.7% | 2.7% | 0.7% |
| 240 | 4,096 | 29-33 ms | 277 KB | 1.9% | 2.5% | 0.6% |
| 1,000 | 4,096 | 35-62 ms | 315 KB | 3.8% | 9.9% (9 for 8.2) | 2.3% |

Dealing alone left 13 of 136 small fleets wanting a few moves at birth, so formation makes those moves at once.

**One lane to a rack, or even nodes?** With six racks of four and a host lost, one lane to a rack puts a third more
on that host's three neighbours. So a pod allows the fewest lanes to a rack that keeps its nodes within 7% of even,
and never more than m.

**Growth.** A pod splits at one and a half times its width, and its emptiest hosts leave. Stripes then migrate
between pods, so each stripe names its pod in the map: a rule of "where most of its lanes are" would pull the first
moved lane straight back. From 24 nodes to 192 at once took 2,407 moves for 2,454 lanes. From 8 to 64, a node at a
time, took 2,091 for 768; one join to 8 nodes moves just the newcomer's share.

**Wrong guesses.**

- That pods could always differ by 5%, which lets one lost host in 24 pass without migration. On the way from 8 nodes
  to 64 that left a node 15% from even in data lanes, and 11% in all lanes. The allowance now shrinks as lanes grow
  scarce, which brought those to 10.9% and 7.6%. What remains is the grain: at 57 nodes the mean is 8.98 data
  lanes, and some node must have 8.
- That a new host should join the smallest pod. Hosts that arrive rack by rack in turn then sort themselves into pods
  by rack. A host now joins the pod with the least of its rack.

`cargo test -p stripewell-controller` checks the bounds at these sizes.
