# Memory

Eight nodes hold at least 2 GB raw: 24 B keys, and incompressible values of 100 B to 4 KB at 4+2 unless said. A rewrite is at a new size. Every process counts. Redis and Valkey do not defragment, which these builds cannot do; one that can does better after churn.

Made by `cargo xtask measure memory`. Each cell is the median of its runs, then the least and the greatest; [memory.json](memory.json) has every run.

|  | Stripewell | Valkey | goal |
| --- | --- | --- | --- |
| **Resident memory over raw data** |  |  |  |
| loaded | 1.62x | 1.18x | ≤ 1.60x: **missed** |
| loaded, at 6+2 | 1.45x (1.44–1.45) |  | ≤ 1.45x: met |
| with expiry, after five rewrites of every key | 1.64x | 1.24x | ≤ 1.60x: **missed** |
| the same at 6+2 | 1.47x |  | ≤ 1.45x: **missed** |
| 100 B with expiry, at 6+2 | 1.58x | 1.89x | ≤ 1.65x: met |
| 20 s after half is deleted | 1.63x | 2.32x (2.31–2.32) | ≤ 1.70x: met |
| 20 s after half expires | 1.63x | 2.36x | ≤ 1.70x: met |
| 20 s after sizes double | 1.63x | 1.32x | ≤ 1.70x: met |
| 20 s after sizes halve | 1.64x | 2.38x | ≤ 1.70x: met |

![Memory](memory.svg)

Measured on 2027-01-02; 12 cores of AMD EPYC, 125 GiB, Linux 7.3; 6 cores for pinned servers; Stripewell ffe3a8f, on a busy machine, a plain `cargo build --release`; Redis 7.0.15; Valkey 9.1.2.
