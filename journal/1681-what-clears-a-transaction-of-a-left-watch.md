# 1681 What clears a transaction of a left watch

Subject: clients. Kind: bug. State: current.

A watch that a gateway's client has left stops a newer connection's first transaction, unless something proves that the transaction does not need it.

**Found** by a tester of the mended gateway (a model), as second-gateway-1, which [1503](1503-a-dead-clients-watch-refused-transactions-for-an-hour.md) had only bounded. A developer (a model) then found by reading that its bounds let confirmed writes be overwritten, and a tester showed the second of these as doors-6:

- A client was cut off for over 10 s, and then reset its connection. The gateway reset the link, and the mark was lost and expired at once.
- A program lost the first of its two watches, and went on after 10 s.

**Cause.** Each way to end had its own rule. A reset left only a bit, which refused transactions even if the key was intact. A close left the watch. A silence had two time limits, by whether the transaction had any watch of its own.

## What tells a client that has returned from a stranger

|evidence|verdict, by reasoning|
|---|---|
|The watch is intact.|Exact, and now used after a reset too.|
|The connection is older than the client's last sign of life.|Exact, likewise.|
|The watch's `EXEC` has run, and named other keys.|Exact, since the library resends what it sent. The other words are left out: a script can come again by its body.|
|The transaction watches the very same keys.|No proof, though the first fix took it for one: see below.|
|The source address differs.|No proof. A client that returns through a second load balancer has another address, and the death of the first is just when it returns. A sidecar proxy makes even loopback ambiguous.|
|The transaction writes no watched key.|No proof. A program may watch a lock or a balance, and write something else.|
|The name or the library differs.|No proof: the library does not repeat a `CLIENT SETNAME`, and its `SETINFO` can fail in the same outage. Strangers in one slot are mostly the same program anyway.|

**No exact rule exists for the rest.** In one history, host A watches a key and dies, and host B connects and sends a plain transaction. In another, A and B are balancers in front of one ioredis. The gateway gets the same packets in both. It must refuse in the second, and a lost write is worse than an error, so it refuses in both. Only an operator's word that there is no balancer could tell them apart, and a wrong word would lose writes in silence.

**Fix.** However a connection ends, its watch stays at the node for 10 s, and so does a mark that lacks its receipt. The node applies the first three rows, and one limit: the connection was made within two minutes of the last report. That limit used to be on the transaction, which may come at any time. A watch also counts as broken if its lane has been away.

**Tests.** `a_dead_client_s_watch_stops_no_transaction_that_does_not_need_it`, `a_transaction_whose_reply_is_lost_stops_only_its_own_repeat` and `no_transaction_runs_without_its_watch_after_a_long_cut`. `known_bug_a_dead_client_s_watch_refuses_the_first_transaction_of_another` is the first history above.

**Cost.** A first transaction with a watch of its own gets null for two minutes after a silence, where it did for 10 s. Its next try on that connection runs, but a program that connects anew for each try is held up for all that time. So 1503's test is gone. A watch whose connection was reset now holds up a planned move, as an open one does.

## What a tester found

A tester of this change (a model) overwrote confirmed writes in two ways.

- **third-gateway-1.** A program sent `WATCH a`, read, and sent `WATCH a b`. A reset took that reply, and ioredis sent the request again. So the new connection watched the very same keys, but the read was older. That rule was removed.
- **third-gateway-2.** A mark was renewed only after 5 s of silence, on the reasoning that a living gateway fails its client's transaction by itself. That forgot a node and a gateway that die together. Every open mark is now renewed. So a watch that a living client has abandoned can cost others a first transaction after a planned move, as it can at a node. The test is `no_transaction_runs_without_a_long_watch_whose_node_and_gateway_die_together`.
