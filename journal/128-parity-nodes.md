# 128 Parity nodes

Subject: map. State: current.

Cut a wide pod into groups of k data nodes and m parity nodes, so that a data node has two peers.

**Problem.** In the ring of [089](089-few-peers.md) every node held both kinds of lane, and so had eight peers. Each peer costs a packet in each turn, and a read could queue behind other nodes' deltas.
No layout of mixed nodes can do better than k peers, since a parity has k sources. But a data lane has only m parities, so a node that holds nothing else needs only m.

That forces the rest. If a data node has one pair of parity nodes, and all nodes hold as much, then that pair serves exactly k data nodes: a **group**, which holds whole stripes.
A server's four nodes at 6+2 are three data nodes and a parity node, each in a different group.

## Against the ring

The ring is `81e6559`, and the groups are `c7df88e` as it stood on top of that. Both were run alternately three times, on one quiet virtual machine of 32 cores, at 6+2 with 23 lanes a node, state directories, encrypted links and 3 GB of noise.
Keys were Zipf and expired, 77% of requests were reads, and every answer was checked. Cells are medians, with the range.

| | ring | groups | ratio |
|---|---|---|---|
| **16 nodes, a core each** | | | |
| µs of CPU a request, at Kestrel's 5,417 a second a node | 81.5 (77.3–82.6) | 68.5 (65.8–70.6) | 0.84 |
| the same, flat out and unpipelined | 61.5 (53.8–63.9) | 45.5 (42.1–46.1) | 0.74 |
| the same, 16 deep | 12.9 (12.6–12.9) | 8.7 (8.5–9.4) | 0.67 |
| thousands of requests a second, unpipelined | 194 (179–238) | 260 (253–294) | 1.34 |
| the same, 16 deep | 1,106 (1,073–1,113) | 1,499 (1,344–1,560) | 1.36 |
| read p99 at Kestrel's load, ms | 2.9 (1.0–3.5) | 1.2 (0.4–1.5) | noisy, and lower in each pair |
| **24 hosts of four nodes, on 16 cores** | | | |
| µs a request, at 1,000 a second a node | 134 (133–135) | 107 (107–108) | 0.80 |
| the same, flat out and unpipelined | 108 (89–112) | 72 (71–72) | 0.67 |
| the same, 16 deep | 30.3 (25.2–32.6) | 15.9 (15.6–17.6) | 0.52 |
| memory over raw data, at 31 MB a node | 1.80 | 1.75 | |
| seconds to rebuild a host of 0.2 GB raw under load, with links of 170 Mbit/s | 11.2 (11.2–14.9) | 15.7 (13.8–16.8) | **1.4** |
| the longest wait of a key meanwhile, s | 5.8 (4.7–5.8) | 3.9 (3.3–4.6) | |
| seconds to rebuild it at 5 MiB/s a node, with no limit on links | 7.9 | 15.5 (14.9–15.5) | **2.0** |
| the longest wait meanwhile, s | 0.30 | 0.45 | |

The rest follows from the map: `cargo test -p stripewell-controller groups:: -- --show-output`.

| a pod at 6+2: ring, groups | peers in a busy turn | hosts that a rebuild reads | the busiest is in this share of the lost stripes | fatal triples |
|---|---|---|---|---|
| 24 hosts of four nodes | 7.8, 3.0 | 23, 20 | 47%, 54% | 92%, 32% |
| one of them dead and rebuilt | 9.2, 5.0 | 21, 22 | 47%, 55% | 87%, 76% |
| 24 hosts of one node | 7.7, 3.0 | 22, 7 | 63%, 100% | 46%, 8% |
| one of them dead and rebuilt | 8.9, 4.1 | 22, 16 | 63%, 96% | 74%, 27% |

A replacement restores the groups' first row exactly.

**Chosen: groups.** A request costs a sixth to a half less. The price is the rebuild, since each node reads from only seven others.
Data is lost when two more hosts of a fatal triple fail within a rebuild, so the risk goes as the share of such triples times the square of the time. That is 0.7 of the ring's where links set the pace,
as they did on 19 separate machines with event loops 60% busy, and 1.3 where each node's limit does. So the risk is about the same, though a loss would take more keys with it.

The other prices:

- A host that joins moves 1.5 to 1.8 times its own lanes, since a new group has room for only one of its nodes, and three older nodes must change groups. A replacement moves only its own.
  Reaching 2(k+m) nodes moves about two thirds of all lanes, once.
- A parity node holds the longest lane of each of its stripes, so uneven lanes fill it first. With values of 1 MB, fewer than one to a lane, twelve nodes took 135 to 160 where eleven mixed ones took 215, even before the next point.
- With one or two nodes a host, writes may fill up to a tenth less of each: see the first wrong guess.
- With one node a host, a quarter of the machines serve no keys. With four, tight racks and drains can leave a host with no parity node and another with two. Each thread's load stays the same.

## Keeping the groups

| option | verdict |
|---|---|
| Record nothing, and prefer existing links, as the ring did | Growth takes a little from every node, so groups would never form again. |
| Work the groups out from who holds what | It must reach the same answer halfway through any move. We saw no way to show that it would. |
| Only whole groups, with up to k+m−1 spare nodes that take lanes from all | Each spare is filled twice. By arithmetic, growth moves 2.75 times what it must. |
| **Record each node's role and each stripe's group, and allow vacancies** | Chosen. A dead node and one that has yet to join are the same case. |

A node that has been away takes the role that fits the lanes it has, so a restart moves nothing.

## Wrong guesses

- That room for two lost hosts anywhere in the pod was still enough. A group's own hosts can take none of its lanes. Twelve full nodes at 4+2 lost two of one group, and eight stripes
  found no room, while that group's parity nodes had a fifth free. Now the nodes outside any one group keep room for two of its nodes. With four nodes a host they always did.
- That rebalancing need never take a lane from its home. A group's own nodes cannot hold the lanes of its vacancies, so they stayed up to 27% light. Now a lane leaves its home for a node that is
  outside a band of 7%, and no move home takes a node out of that band. So the two cannot cycle.
- That vacancies might lie anywhere. Spread over seven groups they gave 25 nodes 9.6 peers. Kept in one group, with its stripes' lanes near each other, they give 6.4.
- That either of two lanes in a crowded rack may move. When the one at home did, a replacement cost 65% more moves, and left 5 peers.
- That every lane could go straight home. After drains in a pod of eight hosts, a data lane and a parity each sat on the host that the other needed. One now moves aside first.
- That the band left room for that. In 12 of 300 random orders of those moves, light nodes at its lower edge each held a lane that barred another from its home, and none might give. The band now
  reaches one lane lower in a pod with no vacancy, where every lane has a home. None of 400 orders is left stuck.
- That slow nodes would still be found. Only lease requests are timed, and a parity node sends none, so nobody timed a data node. A parity node now pings those that ask it.
- That the first map was evened out by moves. None could start in the version that had placed the lanes, and the ring had been even enough to hide that.
