# 098 Every short history, on the real code

Subject: testing. State: current.

Search one small stripe exhaustively, by playing each history from the start.

**Problem.** [Every known loss](092-the-known-losses.md) lay between two mechanisms, in a window of a few messages. Seeds find such a window by luck. Our models had no luck in them, but were not the code:
`studies/protocol_model.py` was from before moves, returns and today's leases, and nothing ran it.

## The abstract model

[Layers](093-layers.md) were first checked in a model with two data lanes and one written page, in which a decode or a return was one step. It had no leases, forks, files, lengths, retraction or moves. Deaths came at any moment.

| code | hosts | writes | needless replacements | restarts | deaths | states | |
|---|---|---|---|---|---|---|---|
| 2+1 | 4 | 1 | 0 | 3 | 1 | 65,788 | |
| 2+1 | 3 | 1 | 2 | 1 | 1 | 805,781 | |
| 2+1 | 5 | 1 | 3 | 0 | 1 | 54,831,037 | |
| 2+1 | 4 | 2 | 2 | 1 | 1 | 75,989,994 | |
| 2+2 | 4 | 1 | 1 | 0 | 2 | 115,346 | |
| 2+2 | 6 | 1 | 1 | 0 | 2 | 924,143 | |
| 2+2 | 6 | 1 | 2 | 0 | 2 | 55,191,252 | one order of recovery after the last fault |
| 2+2 | 6 | 1 | 1 | 1 | 2 | 13,132,102 | the same |
| 2+2 | 6 | 2 | 1 | 0 | 2 | 7,776,464 | the same |
| 2+2 | 6 | 1 | 0 | 4 | 2 | 16,814,878 | the same |

All held, as did 800,000 random histories with four writes, five replacements and three or four restarts. The design before layers lost a write with one needless replacement, and so did the model without any one of its rules.
The model is not kept, since it would drift from the code as the first one did.

## The search

| option | verdict |
|---|---|
| A model checker, such as `stateright` | It must copy and hash states. Ours have mapped files in them. |
| A rig of the real `Owner` and `Parity` alone | A prototype played 16,703 histories in 5 s. But it has to imitate the planner and the node, and the losses were in those. |
| Merge histories that look alike | It would reach deeper, and be exhaustive only if nothing that matters were left out of the likeness. |
| **The simulator's real controller and nodes in lockstep, with each history played from the start** | Chosen. It needs no hook in the product. A history costs about 10 ms, two fifths of it for the state directories. |

A history is a few faults, each at a moment. The faults are a false suspicion, an isolated node, one link held one way, a restart, a stop, a death, a drain, and the end of those that last. A moment is the last of an epoch, or any hop of a message between nodes.
A client appends to each data lane at every fault and in every epoch, so no later write can hide a lost one. After the last fault every key must be read without the dead machines, and the stripe must get protected again, with a parity that matches.

`tools/sim/tests/search.rs` has the bounds of every test run: 27,000 histories, which take about five minutes of CPU. Each rule below is missed within them:

| without | a shortest history that fails |
|---|---|
| [align-with-seam], [await-return] | One node is isolated, and comes back. |
| [cut] | An owner is suspected, and a node restarts. |
| [fence] | A link is held, and an owner is isolated. |
| [ack-all] | At 2+2, a node is suspected and a link is held. |
| [keep-layers] | One node is away, and another dies. |
| [cut-confirmed] | An owner restarts with a delta in flight, and its link is held between the fence and the cut. A write is shown, and vanishes. |
| [never-skip] | A holder is suspected, and then its heir. Another node dies. |
| [layers-own-hosts] | At 2+2: a suspect is back just as another node is suspected, and two machines die. |

[replace-at-most-m] is a miss. The search caught it while stand-ins were layers, and no bounds that we tried catch it now. It is left to the seeds.
Since stand-ins brought [doubt-waits], an owner that merely did not wait for its followers would hold the cut's deltas in doubt, and 12,177 histories showed no harm in that. So the bug planted for [cut-confirmed] shows those deltas too,
as it did before. The wait itself may now be needless.

**What it found.** At 2+1 with no spare host, `hold suspect kill` lost keys with one death. A halt made an owner retract a write that its parity already had, the owner was replaced by a stand-in on the parity's host, and that host died.
The owner needed the stand-in's layer, which [093](093-layers.md) had left as an exception. Stand-ins now hold back what is in doubt, and are no layers. That search is in the suite, and misses [doubt-waits].
Larger searches found nothing more: any three faults at 2+1 with no spare host (41,940 histories), a fault at every hop of a move or a takeover and then a death (25,747), and four faults at 2+2, with up to two deaths (19,727).

**What it cannot see.** Messages on different links keep one order, unless a link is held. There is one stripe and one controller, whose store never fails, and no node is killed in mid-turn. Those are left to the seeds.
It also missed a bug that reading found, since that needs five faults: a stable mark that rested between a write and its retraction let a second stand-in show the write.
Faults end before a living node can be given up.
