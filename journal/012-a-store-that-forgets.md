# 012 A store that forgets

Subject: map. State: replaced in part by 045.

Nodes are the map's backup, and forked maps are merged stripe by stripe.

> **Replaced in part by [045](045-leases-from-the-stripe.md):** what concerns leases. [207](207-a-fork-cost-places.md) replaces the merge.

**Problem.** The store may be emptied, or restored from an old copy. A controller that trusts it could then give a
lease to an owner that was replaced, hand out a version number twice, or form a new cluster over the old one.

| option | verdict |
|---|---|
| Refuse to start until an operator repairs the store | Safe only if the controller can tell, and an old copy looks like any other map. |
| Hear a majority before every lease | Three paused nodes of six would then stop reads on the other three. |
| **Hear a majority once, and again after any reason for doubt; take the map back from the nodes** | Chosen. |

Doubt comes from a start, a store that went backwards, a map taken from a node, or a second without an answer from
the store. Members that are proven dead do not count against the majority, so a restarted cluster gets through, and is
then seen to have lost everything. If most nodes vanish without proof while no controller is sure of its map, nothing
changes until they return or an operator accepts the loss. A stripe changes only when k of its whole holders are heard;
halting, which is for when they are not, needs the majority alone.

**Forks.** A restore within milliseconds of a change lets a second controller make a different change, and nodes that
took the first can never take the second. The first draft left them stranded, to be evicted. The simulator found that
in about one seed in 2,000, and in the one that was traced the two timelines differed only in who was silent.
Stripes know nothing of each other, so timelines are now merged stripe by stripe. Where both altered a stripe, the
places on which they differ are rebuilt from those on which they agree: picking a winner could call whole a lane that
its holder had dropped on the other side. If fewer than k whole lanes agree, the store follows whichever side has most nodes; the rest count as silent, no lease is granted while they hold
lanes, and the status says to restart them.

To try that hard, the simulator's store was made to lose 60% of the swaps of a run's first 2.5 s, each as soon as it was
confirmed. Of 5,000 seeds, 469 merged timelines and none gave a wrong answer or lost a write. In 19 a fork was left
unmerged; once nodes on a third timeline were asked for their maps again, in 12.

**What was left open.** If the store was restored before a second controller had read the latest change, and that
controller was then cut off from every node that knew of it, it went on granting leases on the old map. We wrote that
`--confirm-reads` did not depend on it, which was wrong. Controllers now [grant no leases](045-leases-from-the-stripe.md).

**Wrong guess.** That "form only if no node reports a map" was enough. After the store was emptied, six new nodes
reached a new controller before the one old node did. Formation now waits 400 ms, twice the time in which a node calls again.

**History** keeps 256 runs of versions. Beyond that the oldest two are joined, gap and all: wrongly owning a fork that
old is harmless, since its nodes were evicted long ago, while disowning a node that merely slept is not.
