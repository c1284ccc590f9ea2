# Speed in Kestrel's shape

Sixteen nodes at 6+2 with 46 stripes and state directories, or sixteen masters, hold 4 GB; the other clusters hold 0.5 GB. Zipf keys that expire, 77% reads, incompressible values of 100 B to 4 KB, every answer checked. Under full load there is one core for every two nodes, and about 64 connections for each; every server process's CPU counts. Latencies are in open loop at 5,500 requests a second a node, with a core for each. Valkey's replicas are asynchronous.

Made by `cargo xtask measure kestrel`. Each cell is the median of its runs, then the least and the greatest; [kestrel.json](kestrel.json) has every run.

|  | Stripewell | baseline | Redis | Valkey | Valkey x3 | goal |
| --- | --- | --- | --- | --- | --- | --- |
| **Resident memory over raw data** |  |  |  |  |  |  |
| Kestrel's shape | 1.44x | 1.46x | 1.29x | 1.23x | 3.83x (3.82–3.83) | ≤ 1x baseline: met (0.99x) |
| **Operations per server CPU second** |  |  |  |  |  |  |
| Kestrel's shape | 43.1k (37.4k–47.2k) | 33.3k (28.9k–37.7k) | 55.0k (52.5k–64.1k) | 57.3k (53.3k–69.2k) | 39.5k (38.0k–42.4k) | ≥ 1x Redis: **missed** (0.78x) |
| 8 nodes at 4+2, no state directories | 35.0k (32.4k–43.2k) | 39.0k (35.6k–44.5k) |  |  |  | ≥ 1.3x baseline: **missed** (0.90x) |
| 24 nodes at 6+2 | 31.7k (28.0k–32.6k) | 25.3k (25.2k–27.5k) |  |  |  | ≥ 1.3x baseline: **missed** (1.25x) |
| **Operations per server CPU second, 16 deep** |  |  |  |  |  |  |
| Kestrel's shape | 175k (142k–179k) | 111k (100k–149k) | 251k (226k–275k) | 339k (315k–370k) | 171k (147k–178k) | ≥ 1.2x Redis: **missed** (0.70x) |
| 8 nodes at 4+2, no state directories | 134k (112k–161k) | 125k (117k–136k) |  |  |  | ≥ 1.3x baseline: **missed** (1.07x) |
| 24 nodes at 6+2 | 115k (102k–124k) | 90.7k (84.4k–91.1k) |  |  |  | ≥ 1.3x baseline: **missed** (1.27x) |
| **Read p99** |  |  |  |  |  |  |
| Kestrel's shape | 465 µs (412–1646) | 457 µs (358–516) | 639 µs (389–696) | 651 µs (358–1044) | 516 µs (436–586) | ≤ 1x Redis: met in 4 of 5 runs (0.73x) |
| **Write p99** |  |  |  |  |  |  |
| Kestrel's shape | 700 µs (602–2670) | 737 µs (586–774) | 696 µs (412–766) | 725 µs (383–1155) | 602 µs (502–680) | ≤ 2.2x Redis: met in 4 of 5 runs (1.01x) |

![Speed in Kestrel's shape](kestrel.svg)

Measured on 2027-01-01; 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 16 cores for pinned servers; Stripewell b1c4782, a plain `cargo build --release`; baseline `75b45f2`; Redis 7.0.15; Valkey 9.1.2.
