# Beside a plain cache

Five nodes at 3+2 with state directories, which hold each other's parities, beside five masters with no replicas or two each. They hold 6 GB of incompressible values of 100 B to 4 KB that expire. Zipf keys, 77% reads, every answer checked. A crowd is 5,000 connections to each node, or as many as the limit on open files allows, which are used in turn with 200 busy at a time. At the peak 400 are busy, and each node or master has a thread for each core of its share. The CPU of every server process counts.

Made by `cargo xtask measure plain-cache`. Each cell is the median of its runs, then the least and the greatest; [plain-cache.json](plain-cache.json) has every run.

|  | Stripewell | Valkey | Valkey x3 | goal |
| --- | --- | --- | --- | --- |
| **Operations per server CPU second** |  |  |  |  |
| a crowd | 37.1k (36.2k–44.9k) | 46.1k (41.1k–46.2k) | 36.5k (22.9k–37.5k) | ≥ 1.05x Valkey: **missed** (0.81x) |
| 16 deep | 133k (129k–145k) | 285k (259k–306k) | 158k (103k–176k) | ≥ 0.65x Valkey: **missed** (0.47x) |
| a crowd, TLS | 36.5k (35.6k–37.2k) | 32.4k (30.1k–35.2k) |  | ≥ 1.5x Valkey: **missed** (1.13x) |
| 16 deep, TLS | 106k (83.1k–115k) | 208k (126k–270k) |  | ≥ 0.65x Valkey: **missed** (0.51x) |
| **Operations a second** |  |  |  |  |
| the peak | 354k (123k–417k) | 497k (302k–504k) |  | ≥ 1.1x Valkey: **missed** (0.71x) |
| reads of one key | 141k (53.6k–143k) | 154k (108k–155k) |  | ≥ 2x Valkey: **missed** (0.92x) |
| the peak, TLS | 325k (162k–334k) | 310k (224k–358k) |  | ≥ 1.1x Valkey: **missed** (1.05x) |
| reads of one key, TLS | 144k (67.0k–156k) | 93.1k (58.8k–96.5k) |  | ≥ 2x Valkey: **missed** (1.54x) |
| **Cores that the servers kept busy** |  |  |  |  |
| a crowd | 4.63 (4.54–4.65) | 4.42 (4.07–4.46) | 4.80 (4.79–4.88) |  |
| 16 deep | 3.94 (3.91–4.04) | 4.59 (4.43–4.61) | 4.92 (4.87–4.92) |  |
| a crowd, TLS | 4.61 (4.46–4.67) | 4.47 (4.36–4.48) |  |  |
| 16 deep, TLS | 3.94 (3.89–3.98) | 4.41 (4.38–4.58) |  |  |
| the peak | 10.2 (5.10–10.6) | 14.4 (12.2–14.6) |  |  |
| reads of one key | 2.58 (1.79–2.67) | 7.04 (7.03–7.26) |  |  |
| the peak, TLS | 10.3 (6.84–10.4) | 14.4 (13.2–14.5) |  |  |
| reads of one key, TLS | 2.71 (2.11–2.77) | 7.25 (7.15–7.62) |  |  |
| **Connections to each node** |  |  |  |  |
| a crowd | 3900 | 3900 | 3900 |  |
| 16 deep | 100 | 100 | 100 |  |
| a crowd, TLS | 3900 | 3900 |  |  |
| 16 deep, TLS | 100 | 100 |  |  |
| the peak | 3900 | 3900 |  |  |
| reads of one key | 3900 | 3900 |  |  |
| the peak, TLS | 3900 | 3900 |  |  |
| reads of one key, TLS | 3900 | 3900 |  |  |
| **Median read** |  |  |  |  |
| 5,500 requests a second a node | 72.7 µs (72.1–74.2) | 84.4 µs (80.3–88.5) | 85.5 µs (82.4–112) |  |
| **Read p99** |  |  |  |  |
| 5,500 requests a second a node | 598 µs (590–647) | 228 µs (210–245) | 389 µs (326–2007) |  |
| **Median write** |  |  |  |  |
| 5,500 requests a second a node | 210 µs (207–213) | 89.5 µs (84.9–95.2) | 136 µs (132–173) | ≤ 2x Valkey: **missed** (2.35x) |
| **Write p99** |  |  |  |  |
| 5,500 requests a second a node | 848 µs (819–926) | 241 µs (223–262) | 459 µs (399–2130) | ≤ 2x Valkey: **missed** (3.52x) |

![Beside a plain cache](plain-cache.svg)

Measured on 2027-01-10; 10 of 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 5 cores for pinned servers; Stripewell ae64b18b, the release's profile-guided build; Valkey 9.1.0.

Measured on 2027-01-10; 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 16 cores for pinned servers; Stripewell b1045864, a plain `cargo build --release`; Valkey 9.1.0.
