# 2801 A gateway claims the keys that a client has left

Subject: clients. Kind: bug. State: current.

When a client hangs up behind a long request, every key that it has yet to write is claimed at its node, wherever the write itself still is.

**Problem.** A node keeps left writes ahead of later ones by [claims](2151-writes-behind-a-lock-run-in-order.md), but only if it has them. A gateway passed the hangup on with one wave, so a write that was 17th in its pipeline undid a later one. At a node, the claims ended at 65,536.

## At a gateway

|option|verdict, by reasoning|
|---|---|
|Drop what the gateway still holds.|That was the rule before 2252. It loses the writes of a client that wants no replies.|
|At the hangup, send all the rest as one wave.|It needs nothing of the nodes. But `MULTI`, `WATCH`, `AUTH`, a message and a script with no key each end a wave, and would each be one more case. The replies to a half-closed client would have no bound.|
|Stream the pipeline on during the wait.|The same, for every client that waits.|
|Keep the claims in the gateway.|No help behind a load balancer.|
|**Send the keys, and go on as usual.**|Chosen. It does not depend on what the requests are.|

The gateway opens one link to each node that has such keys, the client's *agent*, and sends `CLAIM` on it. The claims end with that link, count towards the node's buffers, and need the right to write the key. The writes follow on other links, after `FOR` and the client's name, and take the agent's place in line.
A write whose claim has failed, lapsed or been left behind by a move is refused, as a node's own client would be redirected.

**Claims on two nodes can deadlock.** Clients that time out behind one request leave together, and one may be first at one node and second at another. To let claims lapse would cost 3 s, and let a later write pass. Clocks would give one order, but gateways' clocks may differ by seconds. So the order is agreed as in Skeen's multicast: a client's *rank* is the highest ticket that any node has given it, and each node raises its counter to that. A client's requests take the place of the earliest agent whose rank is not below its own. Every chain of waits then falls in rank. With that rule left out, the simulator's two clients wait for ever.

**The race.** The next connection may be read by another thread before the close of the last. So a connection's first write asks the kernel about the clients that wait for a long request, and waits until the closed ones have their claims. Through another gateway, or on an older connection, a write can still arrive before the claims. No proxy can prevent that: nothing there knows of the close until it has been told.

**Deleted.** Passing the hangup on, and with it the exception by which a write did not wait for a read behind a long request. That read got `TRYAGAIN` if its node failed.

**Also found.** A try counted as a wait for a long request only if *all* its parts had left the shared links. One held-back write of another slot made it an ordinary delay, so a hangup after 0.2 s stopped the client's writes. The shared links are now awaited first.

## At a node

Coarser claims beyond the bound, of a slot or of some bits of the hash, would hold up writes to other keys. So the bound is gone, and the claims count as the connection's memory. A client's keys beyond 4,096 go in a hash set of its own, which is dropped in one step. A tree with millions of them would stall the node.

The bound had hidden a second gap: the input is parsed at 1 MiB a turn, and a later write could pass in between. Later writes now yield until the node has been through all that it can read of that input.

**What remains.** A close travels behind its pipeline, and neither a node nor a gateway reads over 64 MiB ahead.

**Tests.** `scripts/left_writes.rs` of the simulator, with two planted bugs, and `gateway/left_writes.rs` on real processes.
