# Failures behind thin links

Ten servers at 6+2 hold two million keys. Each is in a network namespace with a link of 170 Mbit/s, and takes 1,083 requests a second in open loop. Both are a twentieth of the real thing. A crashed node is restarted by its server, and a dead one stays frozen. After a pause, protection is timed from the waking. The links' floor is k times the lost bytes, over the survivors' links.

Made by `cargo xtask measure thin`. Each cell is the median of its runs, then the least and the greatest; [thin.json](thin.json) has every run.

|  | Stripewell | goal |
| --- | --- | --- |
| **Healthy hosts replaced or put on probation** |  |  |
| kill -9 | 0 | none: met |
| a pause of 5 s | 0 | none: met |
| a silent death | 0 | none: met |
| a tenth host joins | 0 | none: met |
| a pause while it fills | 0 | none: met |
| a host runs for 20 ms in every 100 | 0 | none: met |
| **Time until it is on probation** |  |  |
| a host runs for 20 ms in every 100 | 1.14 s (1.01–1.47) |  |
| **Other hosts' write p99 from 3 s on over calm** |  |  |
| a host runs for 20 ms in every 100 | 1.42x (1.29–1.50) | ≤ 2.00x: met |
| **Time until it holds no lane** |  |  |
| a host runs for 20 ms in every 100 | 28.6 s (28.6–29.3) |  |
| **Read p99 in the calm before** |  |  |
| a silent death | 8978 µs (8520–9240) |  |
| **Read p99 in the first ten seconds over calm** |  |  |
| a pause of 5 s | 14.6x (11.7–15.6) | ≤ 6.00x: **missed** |
| a silent death | 4.18x (3.69–13.8) | ≤ 6.00x: met in 2 of 3 runs |
| a tenth host joins | 1.00x (1.00–1.01) | ≤ 6.00x: met |
| a pause while it fills | 22.5x (13.4–26.6) | ≤ 6.00x: **missed** |
| **Read p99 in the rest of the rebuild over calm** |  |  |
| a silent death | 2.06x (1.97–2.54) | ≤ 2.50x: met in 2 of 3 runs |
| **Time to full protection** |  |  |
| kill -9 | 0.12 s (0.12–0.13) |  |
| a pause of 5 s | 0.58 s (0.57–0.58) |  |
| a silent death | 17.9 s (17.4–21.2) |  |
| a pause while it fills | 0.58 s (0.57–0.69) |  |
| **That time, over the links' floor** |  |  |
| a silent death | 1.90x (1.84–2.26) | ≤ 2.00x: met in 2 of 3 runs |
| **Time until it has its share** |  |  |
| a tenth host joins | 37.9 s (37.3–38.2) |  |
| **Longest wait of any request** |  |  |
| kill -9 | 0.083 s (0.083–0.084) | ≤ 0.30 s: met |
| a pause of 5 s | 0.66 s (0.63–0.71) | ≤ 0.80 s: met |
| a silent death | 0.65 s (0.64–0.66) | ≤ 0.80 s: met |
| a tenth host joins | 0.050 s (0.046–0.053) |  |
| a pause while it fills | 0.69 s (0.60–0.72) | ≤ 0.80 s: met |
| **Wrong answers and lost keys** |  |  |
| kill -9 | 0 | none: met |
| a pause of 5 s | 0 | none: met |
| a silent death | 0 | none: met |
| a tenth host joins | 0 | none: met |
| a pause while it fills | 0 | none: met |
| a host runs for 20 ms in every 100 | 0 | none: met |

![Failures behind thin links](thin.svg)

Measured on 2027-01-02; 32 cores of AMD EPYC, 125 GiB, Linux 6.18; three runs at once, on ten cores each; Stripewell ffe3a8f, a plain `cargo build --release`; Redis 7.0.15; Valkey 9.1.2.
