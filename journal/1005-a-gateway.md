# 1005 A gateway

Subject: clients. State: current.

Clients with no cluster mode go through a separate process that is itself a client of the cluster.

| option | |
|---|---|
| A second port on every node. | Its buffers would count against the node's memory, and its work against the threads that hold leases. The address would die with the node. |
| A process of its own. | Chosen. Nodes pay nothing for it, it can run beside each application, and it needs no right that a client lacks. |

It logs in with each client's own password, so the nodes go on deciding who may do what. Clients that log in alike share links, so their requests go out in one write.

A transaction over several slots is divided into one for each. redis-py wraps every pipeline in `MULTI`, so refusing it would fail Django's `set_many`. One that follows `WATCH` is never divided, and `--one-slot` refuses all dividing.

A request is sent again only if it was refused, never left or changes nothing, and only if no later request of its client has run in its slot. That keeps each key linearizable.

Requests a second through one gateway to eight nodes at 4+2, beside one Valkey with no replica. This is one run of a development build, on a shared machine with a load of about 190:

| clients, depth | `SET` | Valkey's | `GET` | Valkey's |
|---|---:|---:|---:|---:|
| 1, 1 | 4,000 | 23,000 | 11,000 | 37,000 |
| 50, 1 | 6,200 | 36,000 | 11,000 | 30,000 |
| 50, 16 | 36,000 | 204,000 | 91,000 | 448,000 |
