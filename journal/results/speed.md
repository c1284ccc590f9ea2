# Speed

Eight nodes at 4+2 unless said, or 24 at 6+2, beside as many masters on the same cores. The nodes have state directories, unless the baseline is too old for them. Zipf keys that expire, 77% reads, incompressible values of 100 B to 4 KB, 0.5 GB unless said, every answer checked. The CPU of every server process counts. Latencies are in open loop at 22,000 requests a second a node, from each request's scheduled start, and with each server held to one core if there are enough.

Made by `cargo xtask measure speed`. Each cell is the median of its runs, then the least and the greatest; [speed.json](speed.json) has every run.

|  | Stripewell | profile-guided | baseline | Redis | Valkey | Redis x3, WAIT 2 | goal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Resident memory over raw data** |  |  |  |  |  |  |  |
| 8 nodes, 0.5 GB raw each | 1.61x (1.61–1.62) |  | 1.58x (1.57–1.58) |  |  |  | ≤ 1x baseline: **missed** (1.02x) |
| 24 nodes, 0.5 GB raw each | 1.44x |  | 1.41x |  |  |  | ≤ 1x baseline: **missed** (1.02x) |
| **Operations per server CPU second** |  |  |  |  |  |  |  |
| 8 nodes, no pipelining | 30.6k (30.2k–34.2k) | 33.4k (32.2k–37.1k) | 34.0k (33.1k–34.3k) | 41.6k (40.9k–42.1k) | 41.0k (40.2k–45.5k) | 20.1k (19.0k–20.8k) | ≥ 1x Redis: **missed** (0.74x); ≥ 1.35x baseline: **missed** (0.90x) |
| 8 nodes, 16 deep | 137k (135k–140k) | 150k (141k–161k) | 164k (140k–170k) | 251k (246k–254k) | 280k (275k–284k) | 86.0k (80.9k–89.2k) | ≥ 1x Redis: **missed** (0.54x); ≥ 1.8x baseline: **missed** (0.84x) |
| 24 nodes, no pipelining | 21.5k (20.6k–21.7k) | 23.7k (23.4k–23.9k) | 22.7k (21.2k–22.8k) | 43.4k (40.2k–47.6k) | 45.5k (44.4k–46.8k) |  | ≥ 1x Redis: **missed** (0.50x); ≥ 1.35x baseline: **missed** (0.95x) |
| 24 nodes, 16 deep | 92.7k (91.7k–95.4k) | 100k (99.2k–103k) | 90.0k (87.1k–92.0k) | 221k (205k–226k) | 255k (231k–269k) |  | ≥ 1x Redis: **missed** (0.42x); ≥ 1.8x baseline: **missed** (1.03x) |
| **Operations a second** |  |  |  |  |  |  |  |
| 8 nodes, no pipelining | 220k (218k–248k) | 235k (226k–263k) | 240k (231k–243k) | 277k (262k–278k) | 270k (262k–318k) | 198k (186k–204k) |  |
| 8 nodes, 16 deep | 1.00M (973k–1.02M) | 1.10M (1.01M–1.17M) | 1.21M (990k–1.26M) | 1.69M (1.65M–1.75M) | 1.81M (1.78M–1.81M) | 1.01M (944k–1.05M) |  |
| 24 nodes, no pipelining | 307k (294k–313k) | 335k (327k–336k) | 318k (295k–322k) | 585k (540k–665k) | 626k (603k–647k) |  |  |
| 24 nodes, 16 deep | 1.39M (1.37M–1.44M) | 1.51M (1.49M–1.53M) | 1.37M (1.34M–1.39M) | 3.12M (2.88M–3.25M) | 3.45M (3.00M–3.74M) |  |  |
| **Read p99** |  |  |  |  |  |  |  |
| 8 nodes | 440 µs (315–545) | 285 µs (258–371) | 260 µs (252–434) | 278 µs (253–289) | 264 µs (260–268) | 962 µs (893–2163) | ≤ 1x Redis: **missed** (1.58x); ≤ 1x baseline: **missed** (1.69x) |
| 24 nodes | 7504 µs (6488–10.7k) | 5898 µs (5112–7078) | 8454 µs (6848–9306) | 3342 µs (1466–3555) | 1491 µs (1155–2376) |  | ≤ 1x Redis: **missed** (2.25x); ≤ 1x baseline: met in 2 of 3 runs (0.89x) |
| **Write p99** |  |  |  |  |  |  |  |
| 8 nodes | 1540 µs (1270–1688) | 991 µs (958–1860) | 1057 µs (995–1352) | 293 µs (270–309) | 280 µs (280–283) | 1991 µs (1851–4391) | ≤ 2.5x Redis: **missed** (5.26x); ≤ 1x baseline: **missed** (1.46x); ≤ 1x Redis x3, WAIT 2: met (0.77x) |
| 24 nodes | 12.5k µs (10.9k–14.8k) | 9568 µs (8782–11.3k) | 13.6k µs (11.5k–14.1k) | 3408 µs (1466–3424) | 1434 µs (1147–2392) |  | ≤ 2.5x Redis: **missed** (3.67x); ≤ 1x baseline: met in 2 of 3 runs (0.92x) |
| **Overlap of writes to one key** |  |  |  |  |  |  |  |
| 8 nodes, 64 writers over one; a queue would give 1x | 13.7x (12.9–14.7) |  | 14.9x (14.4–17.5) | 11.4x (10.1–12.4) |  |  | ≥ 2.00x: met |
| 24 nodes, 64 writers over one; a queue would give 1x | 13.9x (12.4–14.8) |  | 14.7x (14.6–17.9) | 13.5x (9.85–13.7) |  |  | ≥ 2.00x: met |
| **Other keys' p99 over calm** |  |  |  |  |  |  |  |
| 8 nodes, one key takes a third | 2.42x (1.61–2.59) |  | 1.38x (1.10–2.42) | 1.32x (1.10–2.15) |  |  | ≤ 2.00x: **missed** |
| 24 nodes, one key takes a third | 3.30x (2.67–4.18) |  | 1.19x (1.14–1.35) | 2.29x (2.10–2.41) |  |  | ≤ 2.00x: **missed** |
| **Time to full protection** |  |  |  |  |  |  |  |
| 8 nodes, 0.5 GB raw each | 0.85 s (0.77–0.99) |  | 1.61 s (1.56–1.62) |  |  |  | ≤ 1x baseline: met (0.53x) |
| 24 nodes, 0.5 GB raw each | 0.69 s (0.67–0.78) |  | 0.88 s (0.82–0.97) |  |  |  | ≤ 1x baseline: met (0.78x) |

![Speed](speed.svg)

Measured on 2027-01-01; 32 cores of AMD EPYC, 125 GiB; 16 cores for pinned servers; Stripewell b17d89a, a plain `cargo build --release`; baseline `bcef162`; Redis 7.0.15; Valkey 9.1.2.
