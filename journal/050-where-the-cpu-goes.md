# 050 Where the CPU goes, and what would win it back

Subject: speed. State: current.

A floor for the CPU of a write, and what each prototype gained.

**Problem.** Stripewell misses its goal of a plain cache's CPU ([024](024-what-a-write-costs.md)). Is the gap the price of parity, or of our code?

**Method.** All figures are from `bcef162`, on one virtual machine: servers on five cores, the benchmark on five more, 500,000 keys, and the usual mix
at 4+2. That is harsher than the set-up of [performance.md](records/performance.md), where the same code gives 0.72 and 0.53 of Redis. Figures are
medians of 7 to 40 paired rounds, and gains under 5% are not resolved.

Each change was a prototype behind an environment variable, for timing only. The simulator was not run on them, and some are unsound. They
are not in the repository, so these figures cannot be reproduced from it. The *floor* is a bare C server that sends and XORs the same deltas.

| operations a CPU second, over Redis 7.0 | 8 nodes, unpipelined | 16 deep | 24 nodes, unpipelined | 16 deep |
|---|---|---|---|---|
| Valkey 9.1, with jemalloc preloaded | 1.02 | 1.17 | 1.02 | 1.16 |
| Stripewell at `bcef162` | 0.58 | 0.44 | 0.47 | 0.33 |
| the prototypes together, with the ring of peers and no copies into undo logs | 0.78 | 0.83 | 0.71 | 0.67 |
| the same, with 3.8 GB of data | 0.88 | 0.86 | | |
| the floor, sending to 4 peers | 1.10 | 1.57 | 1.02 | 1.48 |
| the floor, sending to all peers | 1.01 | 1.37 | 0.90 | 0.98 |

| µs of CPU, user + kernel | unpipelined | 16 deep |
|---|---|---|
| Redis's GET | 2.5 + 6.3 | 1.4 + 0.7 |
| Redis's SET | 3.5 + 7.0 | 1.9 + 0.6 |
| our GET | 1.8 + 6.1 | 1.0 + 0.7 |
| our SET, on all three nodes | 13.0 + 15.3 | 10.0 + 2.8 |
| of which at the owner | 9.1 + 7.6 | 6.2 + 1.1 |
| the floor's SET | 1.9 + 10.9 | 1.1 + 1.8 |

**Finding.** Reads are already cheaper than Redis's. The gap is the ten microseconds that a SET spends in our own code, against the floor's one. To
match Redis 16 deep, with a GET at 1 µs, a SET may take about 6 µs in all.

## What each change gained

Most rows were measured on top of those above them.

| change | unpipelined | 16 deep | its price |
|---|---|---|---|
| 8 data lanes a node instead of 64 | 1.14 | **1.22** | No eightfold growth unless lanes can split. A rebuild took 4.3 s instead of 2.9. |
| Parse a request and hash its key once, and read straight from the lane | 0.99 | **1.15** | The prototype is a second code path, and skips keys with expiry, which all sessions have. |
| No copies of a delta into undo logs (unsafe, so only a bound) | 0.99 | 1.09 | A real version would share one buffer. |
| A wider hash, size classes in the free map, and fewer clock reads | 1.07 | 1.06 | |
| 4 peers in a ring, at 24 nodes | **1.18** | **1.25** | A rebuild took 7.3 s. `--pod-hosts 8` gets two thirds of the gain. |
| Profile-guided optimisation, alone | 1.07 | 1.16 | A build step. |
| The same, after all the rest | 1.07 | 1.05 | |

**Not worth building.**

- Acknowledgements by link, BOLT, other allocators, `target-cpu`, and UDP (tried in the floor).
- An additive checksum gained 2%. With no checksums at all, the gain is 9%.
- Applying deltas to parities lazily gained 5% at most.
- Leaving the lane's header out of the delta gained 5%, and its prototype loses keys.
- Group commit cut throughput by 71%, with five connections a node.

## Reasoned, not measured

**Large servers.** Four nodes a machine gave 57% of the throughput of one ([021](021-separate-machines.md)), because pods count hosts, so each node had 44 peers.
Pods could count nodes instead: node j of each host joins plane j, and each plane groups the hosts differently. A node then has 7 to 9 peers, and a dead
host still rebuilds through many groups. The price is that more sets of three hosts share a stripe.

**Splitting a lane.** Checksums are salted by place and page, not by stripe. So a whole stripe can be cloned with its parity still valid, and each half
can then delete the other's keys. That would allow few lanes without limiting growth.
