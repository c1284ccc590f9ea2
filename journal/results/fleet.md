# A fleet on one machine

`stripewell up` at 4+2. Idle CPU is a share of one core, the controller's included. Then 1 GB is loaded, two owners in one stripe are killed at 50,000 operations a second, and every key is read back.

Made by `cargo xtask measure fleet`. Each cell is the median of its runs, then the least and the greatest; [fleet.json](fleet.json) has every run.

|  | Stripewell | goal |
| --- | --- | --- |
| **Time until ready** |  |  |
| 240 nodes | 0.87 s (0.81–3.99) | ≤ 60.0 s: met |
| 1000 nodes | 1.69 s (1.65–1.79) | ≤ 60.0 s: met |
| **Idle CPU a node** |  |  |
| 240 nodes | 0.32% (0.30–0.32) | ≤ 0.50%: met |
| 1000 nodes | 0.22% (0.22–0.23) | ≤ 0.50%: met |
| **False replacements** |  |  |
| 240 nodes | 0 | none: met |
| 1000 nodes | 0 | none: met |
| **Longest read outage of any key** |  |  |
| 240 nodes, two killed | 71.8 ms (71.0–107) | ≤ 250 ms: met |
| 1000 nodes, two killed | 97.3 ms (97.2–107) | ≤ 250 ms: met |
| **Longest write outage of any key** |  |  |
| 240 nodes, two killed | 287 ms (273–300) | ≤ 1000 ms: met |
| 1000 nodes, two killed | 307 ms (296–338) | ≤ 1000 ms: met |
| **Time to full protection** |  |  |
| 240 nodes, two killed | 0.32 s (0.29–0.48) |  |
| 1000 nodes, two killed | 0.46 s (0.43–0.68) |  |
| **Wrong answers and lost keys** |  |  |
| 240 nodes, two killed | 0 | none: met |
| 1000 nodes, two killed | 0 | none: met |

![A fleet on one machine](fleet.svg)

![A fleet on one machine](fleet-240.svg)

![A fleet on one machine](fleet-1000.svg)

Measured on 2027-01-01; 32 cores of AMD EPYC, 125 GiB, Linux 7.3; 24 cores for pinned servers; Stripewell 06c66f0; Redis 7.0.15.
