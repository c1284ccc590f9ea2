# 1111 Goodput at fixed loads

Subject: overload. State: current.

`measure overload` now offers fixed loads on connections that began in calm, because its first form measured neither twice capacity nor a surge.

**The problem.** In [1020](1020-a-quota-for-each-visit.md) the suite gave 0.34 for a few clients, and the generator was blamed. That guess was wrong: the same generator got 300,000 good answers a second from Valkey. There were two causes.

- **A closed loop is no measure of capacity.** It gave 86,000 a second for a crowd that then got 183,000 in open loop, and 151,000 for a Valkey that then served 302,000. So "twice capacity" was sometimes no overload.
- **Each load had new connections.** One that is over capacity from its first byte looks like a bulk job ([910](910-how-long-a-request-may-queue.md)), and six of them are no crowd.
  Offered 250,000 a second, eight nodes on one core refused nothing and ran at their full rate, but the median answer took 3.5 s.

The second is also a limit of the product, which the guide now states. A node with under sixteen such connections only slows them. To refuse them would also refuse a job that streams a million reads.

Cells are thousands of good answers a second, from single runs on a shared machine.

|offered|50|100|150|200|300|400|kept at 2x|at 3x|
|---|---|---|---|---|---|---|---|---|
|six clients, new for each load|50|98|122|45|49|32|30%|32%|
|six clients that began in calm|50|96|109|108|75|60|75%|52%|
|a crowd that began in calm|50|100|111|131|97|83|74%|61%|

## The distance from the floor

If a refusal costs a share *r* of a request, twice capacity keeps (1 − 2*r*) / (1 − *r*) of it. So 80% needs *r* under a sixth, and these runs have about a fifth.

At 400,000 a second, the kernel took 57% of the core, mostly to receive a segment for each request. The node's own parsing, decision and reply were about 12%. So even a free refusal in the node would leave most of its cost.
Only clients that send less, or in larger batches, can do much better.
