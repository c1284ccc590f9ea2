# A death at a real size

One node is killed, of eight at 4+2 unless the case says otherwise. Under load, each takes 21,667 requests a second in open loop, to keys of Zipf popularity, and every key is read back afterwards. The pod's 24 nodes together hold what the eight do. Where nodes are 2 ms apart, a relay delays each hop by 1 ms or more. Clients bypass it, so 2 ms is added to both sides of each ratio of latencies. The keys of the `MGET` have 1 KB each, nodes are 2 ms apart, and the background rebuild is stopped.

Made by `cargo xtask measure recovery`. Each cell is the median of its runs, then the least and the greatest; [recovery.json](recovery.json) has every run.

|  | Stripewell | goal |
| --- | --- | --- |
| **Read p99 in the calm before** |  |  |
| ten at 6+2 as deployed, 5,400 requests a second each | 463 µs (424–602) |  |
| the same, and two are killed at once | 590 µs (455–614) |  |
| **Read p50 in the rebuild over calm** |  |  |
| ten at 6+2 as deployed, 5,400 requests a second each | 4.44x (2.15–7.30) | ≤ 2.00x: **missed** |
| the same, and two are killed at once | 3.04x (2.31–3.05) | ≤ 2.00x: **missed** |
| **Read p99 in the rebuild over calm** |  |  |
| ten at 6+2 as deployed, 5,400 requests a second each | 23.5x (9.91–26.8) | ≤ 5.00x: **missed** |
| the same, and two are killed at once | 23.5x (13.4–37.2) | ≤ 5.00x: **missed** |
| **What the busiest source sends** |  |  |
| ten at 6+2 as deployed, 5,400 requests a second each | 436 MB/s (327–485) | ≥ 580 MB/s: **missed** |
| the same, and two are killed at once | 544 MB/s (402–548) | ≥ 580 MB/s: **missed** |
| **The event loops' share of the rebuild's CPU** |  |  |
| ten at 6+2 as deployed, 5,400 requests a second each | 0.31 (0.31–0.36) | ≤ 0.50: met |
| the same, and two are killed at once | 0.35 (0.35–0.37) | ≤ 0.50: met |
| **CPU for each GiB rebuilt** |  |  |
| ten at 6+2 as deployed, 5,400 requests a second each | 23.4 s (21.3–28.3) | ≤ 12.0 s: **missed** |
| the same, and two are killed at once | 15.4 s (14.4–18.4) | ≤ 12.0 s: **missed** |
| **Time to full protection** |  |  |
| ten at 6+2 as deployed, 5,400 requests a second each | 7.99 s (7.42–10.7) |  |
| the same, and two are killed at once | 11.8 s (11.5–16.3) |  |
| **Longest wait of any request** |  |  |
| ten at 6+2 as deployed, 5,400 requests a second each | 0.32 s (0.30–0.34) | ≤ 0.50 s: met |
| the same, and two are killed at once | 0.42 s (0.41–0.46) | ≤ 1.00 s: met |
| **Memory a node** |  |  |
| ten at 6+2 as deployed, 5,400 requests a second each | 4.09 GiB (4.08–4.09) |  |
| the same, and two are killed at once | 4.09 GiB |  |
| **Wrong answers and lost keys** |  |  |
| ten at 6+2 as deployed, 5,400 requests a second each | 0 | none: met |
| the same, and two are killed at once | 0 | none: met |

![A death at a real size](recovery.svg)

Measured on 2027-01-10; 32 cores of AMD EPYC, 125 GiB, Linux 6.18; Stripewell ae64b18b, the release's profile-guided build.
