# Rebuild

One pod at 4+2 with 0.5 GB raw a node, and no other load. One node is killed, and every key is read back afterwards. All nodes share one machine's cores.

Made by `cargo xtask measure rebuild`. Each cell is the median of its runs, then the least and the greatest; [rebuild.json](rebuild.json) has every run.

|  | Stripewell | goal |
| --- | --- | --- |
| **Time to full protection** |  |  |
| a pod of 7 nodes | 0.70 s (0.65–0.72) |  |
| a pod of 12 nodes | 0.68 s (0.68–0.73) |  |
| a pod of 24 nodes | 0.72 s (0.68–0.83) | ≤ 10.0 s: met |

![Rebuild](rebuild.svg)

Measured on 2027-01-01; 32 cores of AMD EPYC, 125 GiB, Linux 7.3; 24 cores for pinned servers; Stripewell 06c66f0; Redis 7.0.15.

Measured on 2027-01-02; 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 16 cores for pinned servers; Stripewell ffe3a8f, a plain `cargo build --release`; Redis 7.0.15; Valkey 9.1.2.
