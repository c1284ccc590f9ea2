# Goodput against offered load

Eight nodes at 4+2 with state directories, or eight masters with two replicas each, share one core and hold 0.2 GB. Each load is offered in open loop for 8 s: even keys, 77% reads, values of 100 B to 4 KB. A contender's capacity is its best goodput at the fixed loads. A crowd has 64 connections to each node, and a few clients have 6. An answer is good if it is right and comes within 2 s. Requests that get OVERLOADED are not sent again.

Made by `cargo xtask measure overload`. Each cell is the median of its runs, then the least and the greatest; [overload.json](overload.json) has every run.

|  | Stripewell | baseline | Valkey x3 | goal |
| --- | --- | --- | --- | --- |
| **Good answers a second** |  |  |  |  |
| crowd, offered 50k | 50.0k (49.9k–50.1k) | 49.9k (49.8k–50.0k) | 49.9k (49.8k–50.1k) |  |
| crowd, offered 100k | 99.7k (99.5k–99.7k) | 81.3k (74.7k–84.4k) | 99.8k (99.7k–100k) |  |
| crowd, offered 150k | 136k (129k–139k) | 21.7k (11.0k–29.3k) | 150k (147k–150k) |  |
| crowd, offered 200k | 129k (107k–137k) | 0 | 161k (132k–195k) |  |
| crowd, offered 300k | 114k (109k–115k) | 0 | 17.8k (550–93.1k) |  |
| crowd, offered 400k | 82.8k (69.1k–85.6k) | 0 | 0 |  |
| few, offered 50k | 50.0k | 50.0k (49.9k–50.0k) | 49.9k (49.9k–50.0k) |  |
| few, offered 100k | 99.9k (90.0k–99.9k) | 92.7k (83.9k–99.1k) | 99.8k (99.7k–100k) |  |
| few, offered 150k | 141k (132k–148k) | 33.9k (31.9k–117k) | 147k (143k–149k) |  |
| few, offered 200k | 123k (106k–133k) | 0 (0–24.0k) | 164k (159k–167k) |  |
| few, offered 300k | 78.7k (68.1k–89.6k) | 0 | 41.5k (28.2k–92.8k) |  |
| few, offered 400k | 58.1k (49.9k–66.3k) | 0 | 0 |  |
| **Good reads, over those at capacity** |  |  |  |  |
| crowd, offered 2x | 0.78x (0.71–0.80) | 0.66x (0.62–0.96) | 0.31x (0.25–0.62) | ≥ 0.80x: **missed** |
| crowd, offered 3x | 0.55x (0.39–0.73) | 0x | 0x |  |
| few, offered 2x | 0.60x (0.60–0.69) | 0.69x (0.40–1.00) | 1.20x (1.17–1.23) | ≥ 0.80x: **missed** |
| few, offered 3x | 0.40x (0.36–0.47) | 0x | 0x (0–0.009) |  |
| **Good writes, over those at capacity** |  |  |  |  |
| crowd, offered 2x | 0.77x (0.70–0.79) | 0.66x (0.62–0.96) | 0.31x (0.25–0.61) | ≥ 0.80x: **missed** |
| crowd, offered 3x | 0.54x (0.38–0.72) | 0x | 0x |  |
| few, offered 2x | 0.60x (0.60–0.69) | 0.69x (0.40–1.00) | 1.20x (1.17–1.23) | ≥ 0.80x: **missed** |
| few, offered 3x | 0.40x (0.36–0.47) | 0x | 0x (0–0.009) |  |

![Goodput against offered load](overload.svg)

Measured on 2027-01-08; 8 of 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 1 core for pinned servers; Stripewell 681513fc, a plain `cargo build --release`; baseline `d1a272ec`; Valkey 9.1.0.
