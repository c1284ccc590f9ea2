# Beside Valkey

Ten nodes at 6+2 with state directories, or ten masters with no replicas or two each, hold 4 GB of incompressible values of 100 B to 4 KB. Zipf keys, 77% reads, no pipelining. Valkey's cluster-node-timeout is its default of 15 s, or tuned to 0.5 s. Failures strike under 55,000 requests a second, from a client that times out after 2 s, refreshes its map and resends. Every key is read back.

Made by `cargo xtask measure valkey`. Each cell is the median of its runs, then the least and the greatest; [valkey.json](valkey.json) has every run.

|  | Stripewell | Valkey | Valkey x3 | Valkey x3, tuned | goal |
| --- | --- | --- | --- | --- | --- |
| **Resident memory over raw data** |  |  |  |  |  |
| loaded | 1.42x | 1.17x | 3.61x |  |  |
| **Operations per server CPU second** |  |  |  |  |  |
| no pipelining | 22.2k (21.9k–22.6k) | 37.9k (32.7k–39.0k) | 23.7k (23.7k–24.2k) |  |  |
| **Longest wait of any request** |  |  |  |  |  |
| two servers are killed | 1.29 s (1.29–1.30) |  | 22.9 s (22.8–23.4) | 1.03 s (0.96–1.10) |  |
| a server is frozen | 0.60 s (0.56–0.62) |  | 21.2 s (21.0–23.1) | 1.02 s (0.92–1.05) |  |
| **Wrong answers and lost keys** |  |  |  |  |  |
| two servers are killed | 0 |  | 0 | 0 | none: met |
| a server is frozen | 0 |  | 0 | 0 | none: met |

![Beside Valkey](valkey.svg)

![Beside Valkey](valkey-kill.svg)

Measured on 2027-01-01; 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 16 cores for pinned servers; Stripewell 5c9dc64, a plain `cargo build --release`; Redis 7.0.15; Valkey 9.1.2.
