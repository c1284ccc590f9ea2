# Failover

Eight nodes at 4+2 hold 1 GB raw each, and take 22,000 operations a second each in open loop. The client refreshes its map on errors, and resends. Every key is read back afterwards. The rebuild's p99 counts from 1 s after takeover.

Made by `cargo xtask measure failover`. Each cell is the median of its runs, then the least and the greatest; [failover.json](failover.json) has every run.

|  | Stripewell | goal |
| --- | --- | --- |
| **Longest read outage of any key** |  |  |
| a node is killed | 38.7 ms (34.5–71.8) | ≤ 100 ms: met |
| a node is frozen | 633 ms (626–766) | ≤ 300 ms: **missed** |
| a second dies in mid-rebuild | 79.7 ms (68.2–80.5) | ≤ 1000 ms: met |
| **Longest write outage of any key** |  |  |
| a node is killed | 255 ms (252–275) | ≤ 100 ms: **missed** |
| a node is frozen | 714 ms (708–767) | ≤ 300 ms: **missed** |
| a second dies in mid-rebuild | 269 ms (246–272) | ≤ 1000 ms: met |
| **Read p99 during the rebuild over calm** |  |  |
| a node is killed | 2.61x (1.85–3.79) | ≤ 3.00x: met in 2 of 3 runs |
| a node is frozen | 2.68x (2.04–3.04) | ≤ 3.00x: met in 2 of 3 runs |
| **Time to full protection** |  |  |
| a node is killed | 5.49 s (5.17–5.55) |  |
| a node is frozen | 6.06 s (5.70–6.41) |  |
| a second dies in mid-rebuild | 12.1 s (11.8–12.4) |  |
| **Time with no slack** |  |  |
| a second dies in mid-rebuild | 3.44 s (3.30–3.46) |  |
| **Wrong answers and lost keys** |  |  |
| a node is killed | 0 | none: met |
| a node is frozen | 0 | none: met |
| a second dies in mid-rebuild | 0 | none: met |

![Failover](failover.svg)

![Failover](failover-kill.svg)

![Failover](failover-freeze.svg)

![Failover](failover-second-death.svg)

Measured on 2027-01-01; 32 cores of AMD EPYC, 125 GiB, Linux 7.3; 16 cores for pinned servers; Stripewell de63303; Redis 7.0.15.
