# Goodput against offered load

Eight nodes at 4+2 with state directories, or eight masters with two replicas each, share one core and hold 0.2 GB. Each load is offered in open loop for 8 s: even keys, 77% reads, values of 100 B to 4 KB. A contender's capacity is its best goodput at the fixed loads. A crowd has 64 connections to each node, and a few clients have 6. An answer is good if it is right and comes within 2 s. Requests that get OVERLOADED are not sent again.

Made by `cargo xtask measure overload`. Each cell is the median of its runs, then the least and the greatest; [overload.json](overload.json) has every run.

|  | Stripewell | Valkey x3 | goal |
| --- | --- | --- | --- |
| **Good answers a second** |  |  |  |
| crowd, offered 50k | 50.0k (49.8k–50.0k) | 50.0k (49.9k–50.0k) |  |
| crowd, offered 100k | 99.7k (99.0k–99.7k) | 99.8k (99.8k–100k) |  |
| crowd, offered 150k | 131k (114k–141k) | 150k (142k–150k) |  |
| crowd, offered 200k | 167k (140k–172k) | 197k (173k–199k) |  |
| crowd, offered 300k | 124k | 89.8k (52.4k–128k) |  |
| crowd, offered 400k | 112k (79.0k–136k) | 0 |  |
| few, offered 50k | 50.0k (50.0k–50.2k) | 49.9k (49.9k–50.0k) |  |
| few, offered 100k | 100k (99.3k–100k) | 100k (99.7k–100k) |  |
| few, offered 150k | 146k (112k–148k) | 150k (129k–150k) |  |
| few, offered 200k | 139k (89.2k–173k) | 185k (142k–200k) |  |
| few, offered 300k | 97.8k (59.7k–130k) | 253k (0–255k) |  |
| few, offered 400k | 80.3k (42.1k–93.0k) | 70.5k (0–106k) |  |
| **Good reads, over those at capacity** |  |  |  |
| crowd, offered 2x | 0.89x (0.74–0.91) | 0.28x (0.25–0.32) | ≥ 0.80x: met in 2 of 3 runs |
| crowd, offered 3x | 0.74x (0.54–0.76) | 0x |  |
| few, offered 2x | 0.68x (0.57–0.76) | 0.35x (0.34–1.56) | ≥ 0.80x: **missed** |
| few, offered 3x | 0.46x (0.38–0.51) | 0x (0–0.43) |  |
| **Good writes, over those at capacity** |  |  |  |
| crowd, offered 2x | 0.89x (0.74–0.92) | 0.28x (0.25–0.32) | ≥ 0.80x: met in 2 of 3 runs |
| crowd, offered 3x | 0.73x (0.54–0.76) | 0x |  |
| few, offered 2x | 0.68x (0.57–0.76) | 0.35x (0.34–1.56) | ≥ 0.80x: **missed** |
| few, offered 3x | 0.46x (0.38–0.51) | 0x (0–0.43) |  |

![Goodput against offered load](overload.svg)

Measured on 2027-01-10; 7 of 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 1 core for pinned servers; Stripewell b1045864, a plain `cargo build --release`; Valkey 9.1.0.
