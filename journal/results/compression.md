# Compression, and wider codes

Eight nodes at 6+2 hold 2 GB raw with 24 B keys, each written three times with a new value. Every process counts. Generated records have random ids and tokens. The real ones are 13,000 distinct records, which repeat. CPU is for 77% reads of 500,000 Zipf keys, beside a cluster with `--compress none` that takes turns with it. For the codes, 14 nodes hold 4 GB raw, freshly loaded, and one is killed with no other load.

Made by `cargo xtask measure compression`. Each cell is the median of its runs, then the least and the greatest; [compression.json](compression.json) has every run.

|  | Stripewell | goal |
| --- | --- | --- |
| **Resident memory over raw data** |  |  |
| JSON inventories and sessions, fast | 0.55x (0.55–0.56) | ≤ 0.65x: met |
| JSON inventories and sessions, tight | 0.56x |  |
| JSON, MessagePack, protobuf and tokens, fast | 0.72x (0.71–0.72) | ≤ 0.90x: met |
| JSON, MessagePack, protobuf and tokens, tight | 0.73x |  |
| real records of three games, fast | 0.53x |  |
| real records of three games, tight | 0.47x |  |
| incompressible, fast | 1.47x |  |
| incompressible, none | 1.47x |  |
| 14 nodes at 6+2, incompressible | 1.45x |  |
| 14 nodes at 6+2, JSON inventories and sessions | 0.54x |  |
| 14 nodes at 8+2, incompressible | 1.36x |  |
| 14 nodes at 8+2, JSON inventories and sessions | 0.51x |  |
| 14 nodes at 10+2, incompressible | 1.31x |  |
| 14 nodes at 10+2, JSON inventories and sessions | 0.49x |  |
| **Resident memory over what it was** |  |  |
| every field is renamed, and every key rewritten once | 1.07x (1.06–1.07) | ≤ 1.10x: met |
| **Server CPU an operation, over no compression** |  |  |
| JSON inventories and sessions, fast, no pipelining | 1.14x (1.08–1.20) | ≤ 1.10x: **missed** |
| JSON inventories and sessions, fast, 16 deep | 1.27x (1.26–1.27) | ≤ 1.25x: **missed** |
| JSON, MessagePack, protobuf and tokens, fast, no pipelining | 1.15x | ≤ 1.10x: **missed** |
| JSON, MessagePack, protobuf and tokens, fast, 16 deep | 1.19x | ≤ 1.25x: met |
| JSON inventories and sessions, tight, no pipelining | 1.21x |  |
| JSON inventories and sessions, tight, 16 deep | 1.72x |  |
| incompressible, fast, no pipelining | 1.02x (1.00–1.03) | ≤ 1.03x: met in 1 of 2 runs |
| incompressible, fast, 16 deep | 1.01x (0.99–1.03) | ≤ 1.03x: met in 1 of 2 runs |
| **Time to full protection** |  |  |
| 14 nodes at 6+2, incompressible | 0.44 s |  |
| 14 nodes at 6+2, JSON inventories and sessions | 0.28 s |  |
| 14 nodes at 8+2, incompressible | 0.49 s |  |
| 14 nodes at 8+2, JSON inventories and sessions | 0.28 s |  |
| 14 nodes at 10+2, incompressible | 0.62 s |  |
| 14 nodes at 10+2, JSON inventories and sessions | 0.34 s |  |

![Compression, and wider codes](compression.svg)

Measured on 2027-01-01; 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 16 cores for pinned servers; Stripewell 2d1ff9f, a plain `cargo build --release`; Redis 7.0.15; Valkey 9.1.2.

Measured on 2027-01-01; 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 16 cores for pinned servers; Stripewell 2e675e0.

Measured on 2027-01-01; 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 16 cores for pinned servers; Stripewell 85e7444.

Measured on 2027-01-01; 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 16 cores for pinned servers; Stripewell 85e7444 and 2e675e0.

Measured on 2027-01-01; 32 cores of Intel(R) Xeon(R) Processor, 125 GiB, Linux 7.3; 16 cores for pinned servers; Stripewell 63d773b, a plain `cargo build --release`; Redis 7.0.15.
