# Beside a plain cache

Five nodes at 3+2 with state directories, which hold each other's parities, beside five masters with no replicas. The data and the mix are as for speed. A crowd is 5,000 connections to each node, or as many as the limit on open files allows, which are used in turn with 200 busy at a time. At the peak 400 are busy, and each node or master has a thread for each core of its share. The CPU of every server process counts.

Made by `cargo xtask measure plain-cache`. Each cell is the median of its runs, then the least and the greatest; [plain-cache.json](plain-cache.json) has every run.

|  | Stripewell | baseline | Valkey | goal |
| --- | --- | --- | --- | --- |
| **Operations per server CPU second** |  |  |  |  |
| 16 deep | 153k (128k–155k) | 140k (121k–151k) | 358k (340k–430k) | ≥ 0.95x Valkey: **missed** (0.43x) |
| 16 deep, TLS | 127k (124k–131k) | 105k (103k–107k) | 245k (224k–268k) | ≥ 0.95x Valkey: **missed** (0.52x) |
| a crowd | 43.2k (39.3k–43.3k) | 35.4k (35.0k–37.3k) | 55.1k (54.8k–57.2k) | ≥ 1x Valkey: **missed** (0.78x) |
| a crowd, TLS | 37.3k (31.0k–38.0k) | 27.6k (26.0k–29.7k) | 30.8k (29.9k–36.2k) | ≥ 1.5x Valkey: **missed** (1.21x) |
| **Operations a second** |  |  |  |  |
| the peak | 400k (377k–407k) | 172k (170k–173k) | 524k (480k–550k) | ≥ 1.2x Valkey: **missed** (0.76x) |
| the peak, TLS | 384k (301k–393k) | 134k (131k–137k) | 292k (290k–302k) | ≥ 2x Valkey: **missed** (1.31x) |
| reads of one key | 260k (221k–266k) | 64.5k (61.5k–81.7k) | 159k (137k–179k) | ≥ 2x Valkey: **missed** (1.63x) |
| **Cores that the servers kept busy** |  |  |  |  |
| 16 deep | 4.60 (4.52–4.71) | 4.67 (4.52–4.74) | 4.37 (4.35–4.46) |  |
| 16 deep, TLS | 4.69 (4.58–4.76) | 4.64 (4.53–4.64) | 4.37 (4.27–4.42) |  |
| a crowd | 4.74 (4.74–4.75) | 4.69 (4.62–4.73) | 4.33 (4.31–4.37) |  |
| a crowd, TLS | 4.71 (4.67–4.72) | 4.65 (4.62–4.73) | 4.46 (4.36–4.60) |  |
| the peak | 10.3 (10.0–10.4) | 4.69 (4.68–4.80) | 14.5 (14.5–14.6) |  |
| the peak, TLS | 11.0 (10.1–11.1) | 4.68 (4.67–4.72) | 14.4 (14.3–14.5) |  |
| reads of one key | 3.04 (3.04–3.06) | 1.05 (1.04–1.05) | 6.99 (6.91–7.03) |  |
| **Connections to each node** |  |  |  |  |
| 16 deep | 100 | 100 | 100 |  |
| 16 deep, TLS | 100 | 100 | 100 |  |
| a crowd | 3900 | 3900 | 3900 |  |
| a crowd, TLS | 3900 | 3900 | 3900 |  |
| the peak | 3900 | 3900 | 3900 |  |
| the peak, TLS | 3900 | 3900 | 3900 |  |
| reads of one key | 3900 | 3900 | 3900 |  |

![Beside a plain cache](plain-cache.svg)

Measured on 2027-01-08; 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 16 cores for pinned servers; Stripewell 681513fc, a plain `cargo build --release`; baseline `d1a272ec`; Valkey 9.1.0.
