# Memory

Eight nodes hold at least 2 GB raw: 24 B keys, and incompressible values of 100 B to 4 KB at 4+2 unless said. A rewrite is at a new size. Every process counts. Redis and Valkey do not defragment, which these builds cannot do; one that can does better after churn.

Made by `cargo xtask measure memory`. Each cell is the median of its runs, then the least and the greatest; [memory.json](memory.json) has every run.

|  | Stripewell | Valkey | goal |
| --- | --- | --- | --- |
| **Resident memory over raw data** |  |  |  |
| loaded | 1.61x | 1.21x | ≤ 1.60x: **missed** |
| with expiry, after five rewrites of every key | 1.63x | 1.26x | ≤ 1.60x: **missed** |

![Memory](memory.svg)

Measured on 2027-01-10; 5 of 32 cores of AMD EPYC, 125 GiB, Linux 6.18; Stripewell ae64b18b, the release's profile-guided build; Valkey 9.1.0.
