# Compression, and wider codes

Eight nodes at 6+2 hold 2 GB raw with 24 B keys, each written three times with a new value. Every process counts. Generated records have random ids and tokens. The real ones are 13,000 distinct records, which repeat. CPU is for 77% reads of 500,000 Zipf keys, beside a cluster with `--compress none` that takes turns with it. For the codes, 14 nodes hold 4 GB raw, freshly loaded, and one is killed with no other load.

Made by `cargo xtask measure compression`. Each cell is the median of its runs, then the least and the greatest; [compression.json](compression.json) has every run.

|  | Stripewell | goal |
| --- | --- | --- |
| **Resident memory over raw data** |  |  |
| JSON inventories and sessions, fast | 0.55x (0.54–0.55) | ≤ 0.65x: met |
| JSON, MessagePack, protobuf and tokens, fast | 0.71x | ≤ 0.90x: met |
| real records of three games, fast | 0.50x |  |

![Compression, and wider codes](compression.svg)

Measured on 2027-01-10; 7 of 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 5 cores for pinned servers; Stripewell ae64b18b, the release's profile-guided build.
