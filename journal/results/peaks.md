# Peaks of memory

One cluster with state directories goes through every event in turn: 8 nodes with 2 GB raw at 4+2, 10 with 12 GB at 6+2, and 14 with 4 GB at 10+2. Values are incompressible, of 100 B to 4 KB, and expire. Memory is that of every process and state directory, with the program's own pages counted once, and is sampled ten times a second. Drains and failures happen under 10,000 requests a second a node, half of them writes. Every answer is checked.

Made by `cargo xtask measure peaks`. Each cell is the median of its runs, then the least and the greatest; [peaks.json](peaks.json) has every run.

|  | Stripewell | goal |
| --- | --- | --- |
| **Peak memory over raw data, without an absent node** |  |  |
| 4+2: loaded | 1.62x | ≤ 1.70x: met |
| 4+2: rewrites flat out | 1.68x | ≤ 1.70x: met |
| 4+2: 5,000 rewrites a second a node | 1.65x | ≤ 1.70x: met |
| 4+2: replies left unread | 1.67x | ≤ 1.70x: met |
| 4+2: sizes double | 1.66x | ≤ 1.70x: met |
| 4+2: sizes halve | 1.68x | ≤ 1.70x: met |
| 4+2: drain | 1.68x | ≤ 1.70x: met |
| 4+2: drain undone | 1.69x | ≤ 1.70x: met |
| 4+2: first backup | 1.67x | ≤ 1.70x: met |
| 4+2: backup, with rewrites flat out | 1.69x | ≤ 1.70x: met |
| 4+2: pause of 5 s | 1.67x | ≤ 1.70x: met |
| 4+2: restart | 1.67x | ≤ 1.70x: met |
| 4+2: death and rebuild | 1.67x | ≤ 1.70x: met |
| 4+2: growth | 1.69x | ≤ 1.70x: met |
| 4+2: 22,000 rewrites a second a node | 1.68x | ≤ 1.70x: met |
| 4+2: the same on crowded cores | 1.69x | ≤ 1.70x: met |
| 6+2: loaded | 1.38x | ≤ 1.50x: met |
| 6+2: rewrites flat out | 1.43x | ≤ 1.50x: met |
| 6+2: 5,000 rewrites a second a node | 1.41x | ≤ 1.50x: met |
| 6+2: replies left unread | 1.41x | ≤ 1.50x: met |
| 6+2: sizes double | 1.44x | ≤ 1.50x: met |
| 6+2: sizes halve | 1.47x | ≤ 1.50x: met |
| 6+2: drain | 1.41x | ≤ 1.50x: met |
| 6+2: drain undone | 1.41x | ≤ 1.50x: met |
| 6+2: first backup | 1.42x | ≤ 1.50x: met |
| 6+2: backup, with rewrites flat out | 1.45x | ≤ 1.50x: met |
| 6+2: pause of 5 s | 1.42x | ≤ 1.50x: met |
| 6+2: restart | 1.42x | ≤ 1.50x: met |
| 6+2: death and rebuild | 1.41x | ≤ 1.50x: met |
| 6+2: growth | 1.42x | ≤ 1.50x: met |
| 6+2: 22,000 rewrites a second a node | 1.43x | ≤ 1.50x: met |
| 6+2: the same on crowded cores | 1.43x | ≤ 1.50x: met |
| 10+2: loaded | 1.28x | ≤ 1.50x: met |
| 10+2: rewrites flat out | 1.36x | ≤ 1.50x: met |
| 10+2: 5,000 rewrites a second a node | 1.33x | ≤ 1.50x: met |
| 10+2: replies left unread | 1.36x | ≤ 1.50x: met |
| 10+2: sizes double | 1.32x | ≤ 1.50x: met |
| 10+2: sizes halve | 1.37x | ≤ 1.50x: met |
| 10+2: drain | 1.34x | ≤ 1.50x: met |
| 10+2: drain undone | 1.34x | ≤ 1.50x: met |
| 10+2: first backup | 1.36x | ≤ 1.50x: met |
| 10+2: backup, with rewrites flat out | 1.40x | ≤ 1.50x: met |
| 10+2: pause of 5 s | 1.35x | ≤ 1.50x: met |
| 10+2: restart | 1.35x | ≤ 1.50x: met |
| 10+2: death and rebuild | 1.34x | ≤ 1.50x: met |
| 10+2: growth | 1.34x | ≤ 1.50x: met |
| 10+2: 22,000 rewrites a second a node | 1.38x | ≤ 1.50x: met |
| 10+2: the same on crowded cores | 1.39x | ≤ 1.50x: met |
| **The same with what the absent node holds** |  |  |
| 4+2: pause of 5 s | 1.88x |  |
| 4+2: restart | 1.72x |  |
| 6+2: pause of 5 s | 1.52x |  |
| 6+2: restart | 1.45x |  |
| 10+2: pause of 5 s | 1.43x |  |
| 10+2: restart | 1.35x |  |
| **Memory over raw data, once it has settled** |  |  |
| 4+2: after all the events | 1.65x |  |
| 6+2: after all the events | 1.40x | ≤ 1.41x: met |
| 10+2: after all the events | 1.30x |  |
| **Time over 1.7x the data that is left** |  |  |
| 4+2: extra keys are deleted | 1.35 s | ≤ 20.0 s: met |
| 4+2: extra keys expire at once | 6.49 s | ≤ 20.0 s: met |
| 6+2: extra keys are deleted | 0 s | ≤ 20.0 s: met |
| 6+2: extra keys expire at once | 6.85 s | ≤ 20.0 s: met |
| 10+2: extra keys are deleted | 0 s | ≤ 20.0 s: met |
| 10+2: extra keys expire at once | 9.29 s | ≤ 20.0 s: met |

![Peaks of memory](peaks.svg)

Measured on 2027-01-02; 12 cores of AMD EPYC, 125 GiB, Linux 7.3; 6 cores for pinned servers; Stripewell ffe3a8f, on a busy machine, a plain `cargo build --release`; Redis 7.0.15; Valkey 9.1.2.

Measured on 2027-01-08; 16 of 32 cores of AMD EPYC, 125 GiB, Linux 6.18; Stripewell 681513fc, a plain `cargo build --release`.
