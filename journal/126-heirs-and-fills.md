# 126 Heirs, and the order of a fill

Subject: rebuilding. State: current.

A lost host's lanes go to the nodes with the fewest to rebuild, and a new host gets its data lanes first.

**Problem.** A lost lane went to the lightest node. A host that had just joined is by far the lightest, so it took 176 of the next failed host's 182 lanes.
A rebuild, and every cold key, brings k times its size to the heir, and all of that now crossed one link. On 19 machines of 16 GiB, at 6+2 and under
Kestrel's load a host, a pause of 5 s during a fill kept keys out for 16.8 s, against 1.2 s with no fill. That window opens at every replacement of a server.

| option | verdict |
|---|---|
| Leave a node out until it is filled | It needs a threshold, and fails when that node is the only spare. |
| Cap each heir's share | Another threshold, which depends on the pod's width. |
| **Choose the node with the fewest unfinished lanes of the kind, and only then the lightest** | Chosen. It has no constant, and also spares the heirs of a failure just before. |

On ten machines this alone took the longest wait from 11.8 s to 2.5 s. The new host gets the rest of its share by planned moves, which send a data lane once rather than k times.

## Data lanes first

Parities went first, since they settle a new node's peers ([089](089-few-peers.md)). But a parity is folded from k lanes, so at 6+2 the parities are a quarter of a
host's bytes and two thirds of its fill. After 70 s a new host had three data lanes, and had relieved nobody of a request. Data lanes now go first.

That did not suit the ring. With all 24 nodes replaced one at a time, a turn reached 13.8 peers rather than 9.2, and 12.9 if one round of parities went first.
The groups that have replaced it do not depend on the order ([128](128-parity-nodes.md)).

## The time left

A node takes part in four moves at once, and `status` counted only those: a fill of minutes seemed always to be nearly over. Its percentage fell back too, since
a node's count began again whenever that node had nothing to send.

Running the planner to its end would be exact, but takes tens of rounds over every lane, in the controller's loop. So the moves that wait are estimated from what the light nodes
lack. `what_is_left_of_a_fill_or_a_drain_includes_the_moves_that_wait_their_turn` holds the estimate to an eighth of the moves that follow, and a sixth of their bytes.
In three fills of 31 to 38 s over links of 170 Mbit/s, `status` said 37, 37 and 37 s at the start. Later it was mostly within a third, and at worst said 47 s for 19.
