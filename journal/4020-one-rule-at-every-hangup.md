# 4020 One rule at every hangup

Subject: clients. State: current.

Input that has not run when its client hangs up either is dropped from there on, or claims at once all that it could touch.

**Problem.** There was a third way: to run with no claims. Claims were made [only behind a long request](2151-writes-behind-a-lock-run-in-order.md), and input was dropped only after a wait of 0.2 s. All that lay between could undo a later write: a short timeout, a slow pipeline, a flush, a key that a script had not declared. A limit of 1.5 s bounded that harm, and so dropped writes with no fault.

|option|verdict|
|---|---|
|Drop all that is left.|A client may write and close, and Valkey runs that.|
|Lower the 0.2 s.|Every fix so far had moved a threshold. A client may time out after any time.|
|**Claim unless the input is dropped.**|Chosen. The threshold now only chooses between two safe outcomes.|

## What is claimed

`left_keys.rs` and `wide_claims.rs` decide that for nodes and gateways alike. A script claims its slot. A flush claims everything, and so does a script that names no key, if its user may flush: anybody else could otherwise stall the writers of keys that it may not touch. A later flush or long script cannot ask key by key, so each claim also marks its slot and its node. All these are listed as keys with low hashes, so the line, the lapse and the gateways' ranks needed no change. A waiter does not take such a claim over, or a line of waiters would hold the whole node.

Claims are renewed every second. They lapse only if a client that is still there leaves its replies unread.

## At a gateway

Claims cost a connection to each node, which a client that writes and closes should not pay. So they are made once the requests have taken 10 ms, and not in a crowd. A test has 8,400 clients write one counter at a slow cluster, and close. With no bound, 3,027 of those writes ran. When only the first 256 claimed, 45 did: a claim sends every other writer of its key to a link of its own, where each that had left claimed the key in turn. A bound on the whole crowd did not help either, since one claim was enough to start that avalanche, and the node had 5,400 links. I guessed at that first claim twice. A trace showed that the wait for the login had counted as a slow pipeline, which it no longer does.
So a wait on a link of its own now claims only after 10 ms too. A client that has closed without waiting, and has all its writes in flight, claims only after 0.2 s. And unless it waits for a long request, nobody claims while about 256 clients have left slow requests, or 16 if it has not waited. Those writes run with no claims, which is a gap in the rule.
A write that meets a fault after its client's hangup is not tried again. A gateway resets a link in order to stop its writes, so a node runs nothing more of such a link.

## Wrong guesses

I first had a gateway claim only between two waves. The simulator's new clients, which give up, close and write again by another path, at once undid a write that a fault held in the middle of a wave. They then lost a write with no fault: a client that waited 0.25 s for its own slow pipeline counted as held up. A pipeline that advances is now no evidence, unless its requests have waited 0.2 s in all or the node is overloaded.

## Cost

- Later writes to a left key wait for the whole left pipeline, however long that is.
- While a node reads the rest of a closed client's input from its socket, all its writes yield. That is a few megabytes at most.
- A library that times out on a slow pipeline with no fault, and sends it again, now has it run twice, as in Redis.
- A half-closed client of a gateway gets errors in a failover, where its writes used to be tried again.
- A gateway asks the kernel about a slow pipeline's socket once a millisecond, and a new connection's first write asks about up to 256 such sockets.

**Tests.** `scripts/leavers.rs` of the simulator.
