# Speed in Kestrel's shape

Sixteen nodes at 6+2 with 46 stripes and state directories, or sixteen masters, hold 4 GB; the other clusters hold 0.5 GB. Zipf keys that expire, 77% reads, incompressible values of 100 B to 4 KB, every answer checked. Under full load there is one core for every two nodes, and about 64 connections for each; every server process's CPU counts. Latencies are in open loop at 5,500 requests a second a node, with a core for each. Valkey's replicas are asynchronous.

Made by `cargo xtask measure kestrel`. Each cell is the median of its runs, then the least and the greatest; [kestrel.json](kestrel.json) has every run.

|  | Stripewell | baseline | Redis | Valkey | Valkey x3 | goal |
| --- | --- | --- | --- | --- | --- | --- |
| **Resident memory over raw data** |  |  |  |  |  |  |
| Kestrel's shape | 1.44x | 1.46x | 1.29x | 1.23x | 3.82x (3.82–3.83) | ≤ 1x baseline: met (0.99x) |
| **Operations per server CPU second** |  |  |  |  |  |  |
| Kestrel's shape | 45.9k (40.6k–48.6k) | 31.8k (31.1k–34.1k) | 56.9k (53.9k–60.4k) | 62.8k (55.4k–66.9k) | 43.2k (38.7k–43.3k) | ≥ 1x Redis: **missed** (0.81x) |
| 8 nodes at 4+2, no state directories | 42.9k (39.3k–49.3k) | 43.8k (41.3k–50.0k) |  |  |  | ≥ 1.3x baseline: **missed** (0.98x) |
| 24 nodes at 6+2 | 35.2k (33.8k–36.2k) | 29.1k (28.1k–29.5k) |  |  |  | ≥ 1.3x baseline: **missed** (1.21x) |
| **Operations per server CPU second, 16 deep** |  |  |  |  |  |  |
| Kestrel's shape | 202k (167k–203k) | 122k (113k–130k) | 253k (251k–268k) | 354k (322k–366k) | 180k (157k–185k) | ≥ 1.2x Redis: **missed** (0.80x) |
| 8 nodes at 4+2, no state directories | 179k (168k–186k) | 145k (140k–167k) |  |  |  | ≥ 1.3x baseline: **missed** (1.24x) |
| 24 nodes at 6+2 | 147k (137k–151k) | 104k (101k–107k) |  |  |  | ≥ 1.3x baseline: met (1.42x) |
| **Read p99** |  |  |  |  |  |  |
| Kestrel's shape | 399 µs (393–408) | 432 µs (422–500) | 582 µs (569–586) | 750 µs (477–1012) | 569 µs (506–946) | ≤ 1x Redis: met (0.69x) |
| **Write p99** |  |  |  |  |  |  |
| Kestrel's shape | 606 µs (590–622) | 713 µs (680–823) | 622 µs (618–635) | 823 µs (518–1106) | 659 µs (590–1073) | ≤ 2.2x Redis: met (0.97x) |

![Speed in Kestrel's shape](kestrel.svg)

Measured on 2027-01-02; 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 16 cores for pinned servers; Stripewell ffe3a8f, a plain `cargo build --release`; baseline `75b45f2`; Redis 7.0.15; Valkey 9.1.2.
