# Compression, and wider codes

Eight nodes at 6+2 hold 2 GB raw with 24 B keys, each written three times with a new value. Every process counts. Generated records have random ids and tokens. The real ones are 13,000 distinct records, which repeat. CPU is for 77% reads of 500,000 Zipf keys, beside a cluster with `--compress none` that takes turns with it. For the codes, 14 nodes hold 4 GB raw, freshly loaded, and one is killed with no other load.

Made by `cargo xtask measure compression`. Each cell is the median of its runs, then the least and the greatest; [compression.json](compression.json) has every run.

|  | Stripewell | goal |
| --- | --- | --- |
| **Resident memory over raw data** |  |  |
| JSON inventories and sessions, fast | 0.55x | ≤ 0.65x: met |
| JSON inventories and sessions, tight | 0.55x |  |
| JSON, MessagePack, protobuf and tokens, fast | 0.73x (0.72–0.74) | ≤ 0.90x: met |
| JSON, MessagePack, protobuf and tokens, tight | 0.72x |  |
| real records of three games, fast | 0.53x |  |
| real records of three games, tight | 0.47x |  |
| incompressible, fast | 1.46x |  |
| incompressible, none | 1.46x |  |
| 14 nodes at 6+2, incompressible | 1.45x |  |
| 14 nodes at 6+2, JSON inventories and sessions | 0.54x |  |
| 14 nodes at 8+2, incompressible | 1.36x |  |
| 14 nodes at 8+2, JSON inventories and sessions | 0.51x |  |
| 14 nodes at 10+2, incompressible | 1.31x |  |
| 14 nodes at 10+2, JSON inventories and sessions | 0.49x |  |
| **Resident memory over what it was** |  |  |
| every field is renamed, and every key rewritten once | 1.06x | ≤ 1.10x: met |
| **Server CPU an operation, over no compression** |  |  |
| JSON inventories and sessions, fast, no pipelining | 1.15x | ≤ 1.10x: **missed** |
| JSON inventories and sessions, fast, 16 deep | 1.32x | ≤ 1.25x: **missed** |
| JSON, MessagePack, protobuf and tokens, fast, no pipelining | 1.08x | ≤ 1.10x: met |
| JSON, MessagePack, protobuf and tokens, fast, 16 deep | 1.21x | ≤ 1.25x: met |
| JSON inventories and sessions, tight, no pipelining | 1.24x |  |
| JSON inventories and sessions, tight, 16 deep | 1.67x |  |
| incompressible, fast, no pipelining | 1.02x | ≤ 1.03x: met |
| incompressible, fast, 16 deep | 1.02x | ≤ 1.03x: met |
| **Time to full protection** |  |  |
| 14 nodes at 6+2, incompressible | 0.44 s |  |
| 14 nodes at 6+2, JSON inventories and sessions | 0.28 s |  |
| 14 nodes at 8+2, incompressible | 0.49 s |  |
| 14 nodes at 8+2, JSON inventories and sessions | 0.28 s |  |
| 14 nodes at 10+2, incompressible | 0.62 s |  |
| 14 nodes at 10+2, JSON inventories and sessions | 0.34 s |  |

![Compression, and wider codes](compression.svg)

Measured on 2027-01-01; 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 16 cores for pinned servers; Stripewell 85e7444.

Measured on 2027-01-02; 12 cores of AMD EPYC, 125 GiB, Linux 7.3; 6 cores for pinned servers; Stripewell ffe3a8f, on a busy machine, a plain `cargo build --release`; Redis 7.0.15; Valkey 9.1.2.

Measured on 2027-01-02; 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 16 cores for pinned servers; Stripewell ffe3a8f, a plain `cargo build --release`; Redis 7.0.15; Valkey 9.1.2.
