# Overload: decisions

<!-- generated -->

- [030 Overload without a cascade](../030-overload-without-a-cascade.md). Silence all over a pod is congestion, and is waited out. *Replaced in part by [101](../101-one-estimate-of-trouble.md).*
- [790 Short retransmission timeouts between peers](../790-short-timeouts-between-peers.md). Peers' sockets resend a lost packet after 8 ms and not 200 ms, always, and there is no UDP transport.
- [791 One rule of admission, for full links and for a short CPU](../791-one-rule-of-admission.md). An overloaded node refuses the requests that have queued for 250 ms, and a node with full links paces its requests, so that they queue where that rule can see them.
- [856 The window of a link](../856-the-window-of-a-link.md). Each follower grants its peer a window of deltas in every frame, which replaces two of the nine controls that could hold a write.
- [870 Reconnect storms](../870-reconnect-storms.md). A client's TLS handshake runs on other threads, late connections share one turn, and none is begun for a client that has hung up.
- [910 How long a request may queue](../910-how-long-a-request-may-queue.md). An overloaded node lets a connection keep one batch for 500 ms and anything more for 100 ms, and takes a full socket for a queue that it cannot see. *Replaced in part by [2650](../2650-a-share-of-each-round.md).*
- [911 Finding a hot key](../911-finding-a-hot-key.md). Nodes count each slot's bytes exactly and sample their keys, and loaders can share one Zipf law without giving up any check.
- [945 The controls that stay](../945-the-controls-that-stay.md). A second look found no more of the nine flow controls that a follower's window could replace without giving up a bound.
- [1020 A quota for each visit](../1020-a-quota-for-each-visit.md). An overloaded node runs only a quota of each connection's input and refuses the rest, because a limit on a request's age does not bound how long its refusal takes. *Replaced by [2650](../2650-a-share-of-each-round.md).*
- [1021 RSA signatures](../1021-rsa-signatures.md). AWS-LC makes the RSA signature of a handshake, and ring does everything else.
- [1111 Goodput at fixed loads](../1111-goodput-at-fixed-loads.md). `measure overload` now offers fixed loads on connections that began in calm, because its first form measured neither twice capacity nor a surge.
- [1728 A writer in batches is a bulk load](../1728-a-writer-in-batches-is-a-bulk-load.md). Connections that only write, in batches, show on one machine the requests that queue in an overload, and no rule can refuse them without refusing loaders. *Replaced in part by [2650](../2650-a-share-of-each-round.md).*
- [2650 A share of each round](../2650-a-share-of-each-round.md). An overloaded node goes round its connections as slowly as clients can bear, runs each one's share and refuses the rest by a short way, which ends the timeouts but leaves goodput short of its goal. *Open.*
- [2651 A line for the hot key](../2651-a-line-for-the-hot-key.md). A node that is behind reads each connection's first requests at once, and makes only those for its hot key wait.
- [3000 Fronts for a hot slot](../3000-fronts-for-a-hot-slot.md). Other masters take a hot slot's clients and forward to its owner, where equal reads share one request.
- [3001 When a key gets fronts](../3001-when-a-key-gets-fronts.md). A key gets fronts once eight connections or more make it a third of its node's requests, at a load of 20,000 short reads a second.
- [3003 Direct clients wear off](../3003-direct-clients-wear-off.md). A client becomes direct only if it does not follow a redirection or needs many, and only for as long as it has the need.
- [3004 The bystanders of a hot key](../3004-the-bystanders-of-a-hot-key.md). The line for a hot key now forms before any bystander has come, and fronts take a crowd of readers off the node.
- [3404 A gateway judges its own queues](../3404-a-gateway-judges-its-own-queues.md). A gateway runs a node's code over its clients' waiting input, and refuses what is overdue once several clients outrun the cluster.
- [4000 A front forwards only reads](../4000-a-front-forwards-only-reads.md). Any write, with a ticket or not, sends its client from a front to the owner.
- [5100 Fronts are off by default](../5100-fronts-are-off-by-default.md). A stock client takes a front for the owner, and in three ways no front can answer as the owner does. So `--hot-key-reads` is now 0 unless an operator sets it.
