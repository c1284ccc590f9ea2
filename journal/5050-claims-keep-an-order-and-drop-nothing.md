# 5050 Claims keep an order, and drop nothing

Subject: clients. State: current.

A closed client's writes are stopped only by a fault or a move. Claims are cheap, no wait for them begets more of them, and whoever makes none in a crowd runs anyway.

**Problem.** [4020](4020-one-rule-at-every-hangup.md) had a gateway claim the keys of every slow pipeline that is left. That cost a new connection to each node and a reading of the map, which takes at least 20 ms. A pipeline is slow after 10 ms. So whoever waited for a claim became slow, and claimed in turn. Five exceptions held that back, and each mend of the order removed one, or found a way round it ([4701](4701-crowds-that-write-and-close-at-a-gateway.md)).

## The rule

1. **A pipeline's clock starts when it is first sent to a node.** A wait for a login, or for others' claims, is before that.
2. **A client that has hung up claims once that clock shows 10 ms.** It decides once, and makes no claims if over 512 clients have hung up and have requests left.
3. **A claim costs a round trip or two.** Its link is a spare one, and `RELEASE` gives it back. The node's reply names its map, which is read only if it differs.
4. **A crowd on one key does not take turns.** Once 17 agents are in a key's line, those whose clients [can read no reply](5062-a-crowd-passed-the-pipeline-it-waited-for.md) pass the others there, but for the first, until that line is empty. Every other write still waits for them all, so no write of a client that stays is undone.
5. **Only a fault or a move stops a write.** A request is held up when its link has stood still for 0.2 s, and not when it has taken that long. A node that has no room for an agent's link counts as a fault ([5061](5061-a-full-node-let-a-left-write-run-late.md)).

That deleted the four stages of a pipeline, the listing's number, the second bound of 32, the exemption of long waits from the bound, the delay of 0.2 s for clients that had not waited, and the exception for logins.

## Options

|option|verdict|
|---|---|
|No claim for a lone write, as before [4035](4035-a-lone-left-write-was-in-no-line.md).|It mends one shape. A crowd of two writes each would start the same avalanche.|
|One agent for all of a thread's leavers.|It bounds the links. But the claims would end only with the slowest pipeline, which would hold up the keys of all the others.|
|A delay that grows with the crowd.|By Little's law it is stable only if each claim is held for less than that delay's step. A pipeline may take any time.|
|Stop accepting while many have left.|One long script would shut new clients out.|
|Only a bound on the crowd.|It heals itself, but only after 512 pipelines have run in turn. It stays, as the bound on links.|
|Ask the node whether a wait is a fault.|The node knows of a silent peer no sooner than the gateway does. A link's progress needs no question.|

## Wrong guesses

- With only rules 1 to 3 and 5, and rule 4 without "until that line is empty", the last 16 of a crowd took turns again. In the simulator a live write then had no answer in 0.2 s.
- I took the remaining drops for the gateway's. A node's counters showed 4,289 `OVERLOADED`s in one run of 6,000 writes ([5052](5052-a-crowd-behind-one-claim-lost-writes.md)).
- Nodes of 0.4.0 lack rule 4. Beside them, 1,000 clients a second with four transactions on one key ran 1,573 of 24,000 in 28 s. So for a minute after a node has refused `RELEASE`, the bound is 8 for clients that have not waited.

## Cost

- In a crowd on one key, the writes of closed clients that have reset their connections keep no order among themselves.
- A crowd whose pipelines each take about 10 ms on one key can go on claiming for as long as it lasts. With 1,000 clients a second and four transactions each, about 50 were waiting at any time.
- Beyond 512 leavers, pipelines that wait for a long request get no claims either, where 0.4.0 had no bound. Each one's first write still keeps its place at its node.
- A library that times out on a slow wave that advances, and sends it again, has it run twice, as in Redis.
- With thousands of waiters, each looks at its lock less often: 0.1 ms for each claimant, up to 0.5 s. Most are called by the one before them.

**Tests.** `scripts/left_crowds.rs` of the simulator.
