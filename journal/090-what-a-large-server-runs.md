# 090 What a large server runs

Subject: map. State: current.

A server runs one node for every four cores.

**Problem.** The documents disagreed. The sizing guide and the unit in `deploy/` said four nodes a machine, which the operator had to number, size and pin by hand.
`docs/scale.md` said one, since four had given 57% of its throughput ([021](021-separate-machines.md)). That was the cost of 44 peers a node, which [089](089-few-peers.md) has removed.

| nodes on 16 cores and 64 GB | nodes in Kestrel's 240 servers | slots a node | against it |
|---|---|---|---|
| 1 of 56 GiB | 240 | 68 | One thread serves and rebuilds for the whole machine, and a crash or a pause takes all of it. |
| **4 of 14 GiB** | 960 | 17 | It has four threads for requests. |
| 8 of 7 GiB | 1,920 | 8.5 | One slot is 12% of a node, so nodes cannot be within 10% of even. No cluster of over 1,000 nodes has been run. |
| 16 of 3.5 GiB | 3,840 | 4.3 | The same, and worse. Each client would also hold 3,840 connections. |

**Chosen.** One node for every four cores. It is the most that keeps Kestrel's fleet within what has been tested, and one node alone carries a server's share of the load
in 0.37 of a core. A small fleet that wants more from each machine can raise `--nodes`. This is arithmetic and not a measured optimum: `cargo xtask measure server` gives the most that 16
cores serve within limits on p99, with 4, 8 and 16 nodes.

**One command.** `stripewell server` runs the nodes as its children. A systemd target that wants four instances of a template would have needed no code, but it cannot count cores
or share out memory, and is of no use in a container. Threads in one process would make any node's broken invariant the end of all four.

The parent's death does end all its nodes. But a host is already the unit of failure, and their lanes are in state directories. It exits by itself only when every node
has failed with an error at the same time, as after a bad setting, so that one busy port does not restart three good nodes over and over.

**The table for a whole server** is measured on one machine, so the nodes must hold each other's parities and be labelled as separate hosts. A real server holds as much parity
for others as they hold for it, so the work is the same, but for the network card. The search raises the rate by halves and then bisects, and tries a failed rate twice.
