# A death at a real size

One node is killed, of eight at 4+2 unless the case says otherwise. Under load, each takes 21,667 requests a second in open loop, to keys of Zipf popularity, and every key is read back afterwards. The pod's 24 nodes together hold what the eight do. Where nodes are 2 ms apart, a relay delays each hop by 1 ms or more. Clients bypass it, so 2 ms is added to both sides of each ratio of latencies. The keys of the `MGET` have 1 KB each, nodes are 2 ms apart, and the background rebuild is stopped.

Made by `cargo xtask measure recovery`. Each cell is the median of its runs, then the least and the greatest; [recovery.json](recovery.json) has every run.

|  | Stripewell | goal |
| --- | --- | --- |
| **CPU for each GiB rebuilt** |  |  |
| ten at 6+2 as deployed, no other load | 19.4 s (16.2–22.1) |  |
| **The event loops' part of that** |  |  |
| ten at 6+2 as deployed, no other load | 18.5 s (15.8–19.7) |  |
| **The floor: only to send, encrypt, add and store it** |  |  |
| ten at 6+2 as deployed, no other load | 6.32 s (5.91–7.41) |  |
| **CPU for each GiB, over that floor** |  |  |
| ten at 6+2 as deployed, no other load | 2.98x (2.56–3.29) | ≤ 1.50x: **missed** |
| **Time to full protection** |  |  |
| ten at 6+2 as deployed, no other load | 5.53 s (4.59–5.82) |  |
| **Memory a node** |  |  |
| ten at 6+2 as deployed, no other load | 2.04 GiB (2.03–2.05) |  |

![A death at a real size](recovery.svg)

Measured on 2027-01-02; 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 16 cores for pinned servers; Stripewell ffe3a8f, a plain `cargo build --release`; Redis 7.0.15; Valkey 9.1.2.
