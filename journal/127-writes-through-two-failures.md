# 127 Writes through two failures

Subject: map. State: current.

The map remembers failed nodes for a week, so that a failure does not lower the limit on writes.

**Problem.** Writes may fill (H − 2) / H of a node, so that two of a pod's H hosts can be rebuilt. But H was the number of hosts that were left. A failure
so lowered the limit just as it filled the survivors: on ten machines that were 87% full by the guide, one death brought `OOM`. The refusals bought nothing, since they free no
room. Even rewrites of steady data were refused, because they need a few percent for holes.

| option | for | against |
|---|---|---|
| Have the guide size for H − 4 | No code. | 10% more servers in pods of 24, and 50% more in a pod of 8, all for a third and a fourth rebuild that nobody was promised. |
| Each node remembers the largest pod that it has seen | No change to the map. | A restart forgets, and nodes disagree. |
| Forget a host once the data fits without it | The reserve comes back by itself. | A host that dies at night is forgotten before the evening's peak. |
| **The map remembers failed nodes** | One answer for all nodes. It replaces a list that each controller kept for `status`, and lost when it restarted. | The pod may grow into the room that it kept for that failure. |

A failed node counts until any node joins its pod, or for a week. After that the pod is taken to have shrunk, and keeps room for two more. A drained node never counts.
No saved write depends on this room: without it a lost lane waits for a host, and its stripe keeps the others.

A node's limit is its share of the pod's, by the lanes that it holds, and never less than an even share. So a lane takes its allowance with it to its heir,
however unevenly the lanes are inherited.
