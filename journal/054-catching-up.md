# 054 Catching up: a replay of deltas, not a record of written pages

Subject: failures. State: replaced by 093.

A node that comes back is sent a replay of deltas, rather than the pages that changed.

> **Replaced by [093](093-layers.md):** a holder that returns takes in its heirs' changed pages, and no log is kept.

**Problem.** Every failure was treated as a machine's death. A node of 22 GiB that was paused for 5 s dropped its lanes when it woke, and stood empty through a
rebuild that was at 91% after 380 s ([052](052-240-machines-and-large-nodes.md)). On 240 machines, four living nodes were evicted in 130 s. A cluster with no spare
host refused writes for 2, 3, 5 and 9 s after four pauses of 0.8 s, because the node's probation doubled each time and it then had to be filled from nothing.

The node has nearly all the bytes. The question is how to find and send the rest.

| option | for | against |
|---|---|---|
| Wait longer before replacing a node | Nothing to build. | Its keys are out for as long, and a real death is repaired later. |
| A bit for each page written since, as md and DRBD keep | Its size is fixed, at 1/8192 of a lane, so it lasts through any absence. | A parity's page must be made anew from that page of all k lanes, so the k records must be merged first. |
| **A log of the deltas, as Ceph and Raft keep** | A delta is the message that a follower already applies, for data and parity alike. | It grows with the absence. |

**The trial.** `crates/keyspace/examples/catch_up.rs` rewrites real lanes of 60,000 keys at the rate of a 4 GiB node under Kestrel's load, at 4+2, and counts
what each design would send. Only the replay was then built into the protocol. The figures are percent of a rebuild's traffic.

| keys | away | data lane: replay | pages | parity: replay | pages |
|---|---|---|---|---|---|
| uniform | 1 s | 0.05 | 0.12 | 0.22 | 1.66 |
| uniform | 5 s | 0.27 | 0.56 | 1.08 | 7.07 |
| uniform | 30 s | 1.60 | 2.76 | 6.40 | 33.66 |
| uniform | 300 s | 16.12 | 16.08 | 64.47 | 96.76 |
| Zipf | 5 s | 0.27 | 0.41 | 1.08 | 4.44 |
| Zipf | 30 s | 1.60 | 1.61 | 6.40 | 17.19 |
| Zipf | 300 s | 16.12 | 8.18 | 64.46 | 65.15 |

Two thirds of a node's lanes are data. So after 5 s a replay sends 0.5% of a rebuild, and pages 1.8% to 2.7%, against a goal of 2%. We had expected bits to suit a data
lane, and to need both designs. But a write dirties the pages of its old record, its new record and its index entry, so pages win only after half a minute, and only if
the keys are skewed. By then a node of that size has been rebuilt. The replay also needs no new way to fill a lane: a returning holder is the incoming copy of a planned move,
with a log in place of folds.

**The rebuild is not held back.** It starts at once, and the returning node is an addition beside it. So nothing has to guess whether a node will come back, and a
return that fails at any step costs nothing. The price is the rebuild traffic that is spent while the node is away.

**What was not obvious.**

- *A position does not name a delta.* A paused owner may have applied 8 and 9 while its heir cut at 7 and wrote other deltas 8 and 9. So each stream also records its
  author, and the returning holder is rewound to where the histories part. If its author is unknown to the owner, it is refused and rebuilt.
- *Parities return first.* A data lane's heir keeps the log for the parities too, and that log goes when the heir gives the lane back.
- *The planner must leave the node's stripes alone.* An empty node looks like the best place for any rebuild, and a new lane of a stripe displaces the dormant one.
- *A learner must outrun the writes.* The log goes at the rate of a repair, and each new write earns one more delta outside that limit.
- *Probation was meant for empty nodes*, to which a mistake sends a whole rebuild. A node with dormant lanes waits 100 ms instead, which still doubles at each relapse.
