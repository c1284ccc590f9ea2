# 097 Leases beside returns

Subject: testing. State: current.

The leases' adversary hurries, and a voter counts only while its pages hold the same place.

**Problem.** [Layers](093-layers.md) let a holder become whole with no recognition, since the owners that would give it may be dead. Recognition was what made two lease quorums, counted on different maps,
share a node. The rules that replace it had only been reasoned, and the simulator seldom tests them: while a lane has data, its rebuild waits for the same nodes.

**Choice.** Extend the leases' adversary, which runs the real `LeaseTable` on lanes with no data. Its controller now keeps layers, gives places back, promotes stand-ins and gives layers up. Its nodes restart with a new id,
their saved map and no memory of their grants, and hand over after moves and returns. The store forks as before.

**Wrong guess:** that adding those changes at random would do. No stale read came, but none came without [outwait-layers] either, so that proved nothing. The harm needs five changes of the map within one lease of 60 ms.

| the adversary | seeds of 4,000 with a stale read without [outwait-layers]: restarts, returns | without [stand-in-grants-nothing] |
|---|---|---|
| changes at random, a step every 4 ms | 0, 0 | not run |
| a step every 1 to 4 ms | some (the first at 2,852), 0 | not run |
| **also isolates one node, and hurries to do what harms it most** | 18, 5 | 3 |

**What it found.** Those rates say that a true bug could hide in 4,000 seeds, so we ran more. Seed 66,801 gave a stale read.

1. An owner confirms an epoch in which heir H has a parity, and is then cut off.
2. The parity's former holder returns, and is whole without that owner's recognition.
3. The map forks. On one side, the holder that returned helps to establish a rival.
4. On the other, H is given another place of the stripe. The owner counts H's grant for the parity of its confirmed epoch, and has a quorum.

A voter had counted while its *node* held any place. It now counts only while its *pages* hold the same one. That one rule also lets a restarted node speak for its predecessor.
With it, 200,000 seeds with returns, and as many with restarts too, gave no stale read.

**A second bug** came when stand-ins ceased to be layers: seed 186,772, alone in 200,000. An heir misses the map in which a stand-in has its place, sees the place given back, and hands over as the last layer.
That established the returning holder while the stand-in had a lease. An heir now hands over only if the return is the very next version after its own.

**A restarted node must keep its map.** With restarts that forgot it, 58 of 8,000 seeds gave a stale read: the node vouched for one side of a fork, and its successor for the other.
A real node forgets its map if the file is lost, or if its directory had no room for the latest. The directory also records the last version that it followed, in place, so that needs no room.

| a restored node is admitted by a map that lacks that version | verdict |
|---|---|
| It drops its lanes. | Nodes fill up together. An old store and one upgrade could then lose everything. |
| It reports the version as its own. | It could never show that map, so the controllers would wait for ever. |
| **It offers nothing, keeps its files, and ends with a message.** | Chosen. It joins once any other node has brought that timeline back, and an operator can overrule it. |
