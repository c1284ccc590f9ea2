# 2252 A gateway's guards need a fault

Subject: clients. State: current. Replaces: 1936.

A client that leaves a gateway in calm gives its watch up, and one that leaves behind a long request has all its writes run.

**Problem.** A gateway kept the watch of every client that ended, for over 10 s, and a node doubted any open watch whose client had not been heard since a newer connection was made. So with no fault at all, 5 of 5 plain transactions were refused after another ioredis process had exited. A living client's broken watch also delayed a new connection's first transaction until the next keepalive. And a wait for a lock counted as a fault, so a client that closed after 0.2 s lost the rest of its pipeline.

**Options for watches.**

|option|verdict|
|---|---|
|Delete the marks at gateways, with `HEARD` and `RECEIPT`.|Least code. But ioredis would then run a transaction without its watch at every restart of a gateway. The gateway's own tickets do not cover the hop from its client.|
|Delete only the doubt about open links, and reset a link when the client's path breaks.|A mark is lost for 10 s from one moment. A cut can last longer, and a hung gateway resets nothing.|
|Keep the reports, and doubt only after a silence that calm cannot have.|Chosen. It is one condition at the node.|

**Choice.** A node doubts a gateway's open watch only after 2 s with no report, where keepalives bring one each second. A client that ends its connection with no sign of a fault has its watch ended with `UNWATCH` at once. After a fault, or if the gateway ends the connection itself, the link is reset, so the mark is lost. The table of left watches is gone.

A call whose parts have all been sent off the shared links with `LONGREQUEST` is not held up. Its hangup is an ordinary one, and its writes are not remembered for a repeat. The hangup is passed on, since a node puts later writes behind all of a connection's only once that has hung up. The first version forgot this, and a write that was second in its pipeline undid a later one. If that wait ends in a failure, the client counts as having given up.

A gateway also ends its doubt about a path by the same steps as a node, and sends no keepalives to a client that has sent a ticket.

**Gain.** The plain transactions above: 5 of 5 refused before, and 0 after. The six other cases of a healthy client at a gateway were mended at the nodes, and are 0 too.

**Cost.** A watch is lost unnoticed if a balancer closes the connection in good order, as with Redis, or if the client is back within 2 s of a cut. The later waves of a pipeline that waited for a lock run after that lock, so they can follow a write that their client has since sent elsewhere.
