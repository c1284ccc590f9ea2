# 713 A repair that waited for doubted nodes

Subject: map. Kind: bug. State: current.

Seed 91008099 of release 0.1.0 was stuck in the old vote of narrow codes, which the vote on each version has replaced.

**How it showed.** An audit's seed, at 2+2 on 14 nodes, ended with "stripe 1 has layers". Two heirs had been chosen, and neither decoded a page in 40 s.

**Wrong guesses.** Its nodes had 28 KB of memory each, and one heir sat on top of its own layer. Neither mattered: both heirs had room.

**Cause.** A replay from the released source, with every node's state and the status printed at the end, gave it away: "this code needs half of the nodes to take a stripe over".
A stripe with k under m+2 that had lost k holders waited until half of all nodes had seen the change. Nodes that were restarted while the store was away did not count, since they might have voted on a lost timeline ([594](594-a-node-that-voted-twice.md)).
In this seed nearly every node was restarted around a set-back of the store, and two stayed down. So it was a known issue of that release, met by chance.

**Could it reach other codes?** A script kills m holders, restarts all other nodes twice while the store is away, and sets the store back. On the released source:

|code|repair|
|---|---|
|2+2, 3+3|never ends|
|2+1, 3+2, 4+3|never ends|
|4+2, 6+2|ends|

In the script the restarted nodes are not even admitted, whereas the seed got a step further. Both stop at the same line, k under m+2. So refusing k ≤ m would not have been enough.

**Fix.** None was left to make. A restarted voter now keeps its vote in its state directory, so nobody is doubted, and the old wait is deleted.
The release also had 7 stuck seeds in 100,000. [308](308-verdicts-of-the-recorded-check.md) puts nearly all such seeds down to the same wait. They were not replayed.

**Test.** `repair_ends_though_m_holders_die_and_all_others_restart_while_the_store_is_away`, at 2+1, 3+2, 4+3 and 6+2.
