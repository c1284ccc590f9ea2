# Memory

Eight nodes hold at least 2 GB raw: 24 B keys, and incompressible values of 100 B to 4 KB at 4+2 unless said. A rewrite is at a new size. Every process counts. Redis and Valkey do not defragment, which these builds cannot do; one that can does better after churn.

Made by `cargo xtask measure memory`. Each cell is the median of its runs, then the least and the greatest; [memory.json](memory.json) has every run.

|  | Stripewell | baseline | Redis | Valkey | goal |
| --- | --- | --- | --- | --- | --- |
| **Resident memory over raw data** |  |  |  |  |  |
| loaded | 1.63x |  |  | 1.18x | ≤ 1.60x: **missed** |
| loaded, at 6+2 | 1.46x |  |  |  | ≤ 1.45x: **missed** |
| with expiry, after five rewrites of every key | 1.65x |  |  | 1.24x | ≤ 1.60x: **missed** |
| the same at 6+2 | 1.48x |  |  |  | ≤ 1.45x: **missed** |
| 100 B with expiry, at 6+2 | 1.60x | 1.57x | 2.16x | 1.89x | ≤ 1.65x: met |
| 20 s after half is deleted | 1.64x | 1.62x | 2.25x | 2.33x | ≤ 1.70x: met |
| 20 s after half expires | 1.64x | 1.62x | 2.23x | 2.32x | ≤ 1.70x: met |
| 20 s after sizes double | 1.64x | 1.63x | 1.38x | 1.32x | ≤ 1.70x: met |
| 20 s after sizes halve | 1.66x | 1.63x | 1.45x | 2.29x | ≤ 1.70x: met |

![Memory](memory.svg)

Measured on 2027-01-01; 32 cores of AMD EPYC, 125 GiB, Linux 7.3; 16 cores for pinned servers; Stripewell c7df88e with 4b2b0ec, on a busy machine; Redis 7.0.15; Valkey 9.1.2.

Measured on 2027-01-01; 32 cores of AMD EPYC, 125 GiB; 16 cores for pinned servers; Stripewell 6d3b2b5, a plain `cargo build --release`; baseline `bcef162`; Redis 7.0.15; Valkey 9.1.2.

Measured on 2027-01-01; 32 cores of AMD EPYC, 125 GiB; 16 cores for pinned servers; Stripewell b17d89a, a plain `cargo build --release`; baseline `bcef162`; Redis 7.0.15; Valkey 9.1.2.
