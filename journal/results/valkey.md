# Beside Valkey

Ten nodes at 6+2 with state directories, or ten masters with no replicas or two each, hold 4 GB of incompressible values of 100 B to 4 KB. Zipf keys, 77% reads, no pipelining. Valkey's cluster-node-timeout is its default of 15 s, or tuned to 0.5 s. Failures strike under 55,000 requests a second, from a client that times out after 2 s, refreshes its map and resends. Every key is read back.

Made by `cargo xtask measure valkey`. Each cell is the median of its runs, then the least and the greatest; [valkey.json](valkey.json) has every run.

|  | Stripewell | Valkey | Valkey x3 | Valkey x3, tuned | goal |
| --- | --- | --- | --- | --- | --- |
| **Resident memory over raw data** |  |  |  |  |  |
| loaded | 1.41x | 1.17x | 3.61x |  |  |
| **Operations per server CPU second** |  |  |  |  |  |
| no pipelining | 22.7k (22.4k–27.2k) | 38.0k (35.0k–41.8k) | 24.7k (24.2k–25.8k) |  |  |
| **Longest wait of any request** |  |  |  |  |  |
| two servers are killed | 0.40 s (0.39–0.52) |  | 22.7 s (21.2–24.1) | 0.99 s (0.97–1.05) |  |
| a server is frozen | 0.61 s (0.55–0.62) |  | 20.7 s (20.1–23.0) | 0.96 s (0.91–1.06) |  |
| **Wrong answers and lost keys** |  |  |  |  |  |
| two servers are killed | 0 |  | 0 | 0 | none: met |
| a server is frozen | 0 |  | 0 | 0 | none: met |

![Beside Valkey](valkey.svg)

![Beside Valkey](valkey-kill.svg)

![Beside Valkey](valkey-freeze.svg)

Measured on 2027-01-01; 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 16 cores for pinned servers; Stripewell 2d1ff9f, a plain `cargo build --release`; Redis 7.0.15; Valkey 9.1.2.
