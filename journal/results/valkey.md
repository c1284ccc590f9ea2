# Beside Valkey

Ten nodes at 6+2 with state directories, or ten masters with no replicas or two each, hold 4 GB of incompressible values of 100 B to 4 KB. Zipf keys, 77% reads, no pipelining. Valkey's cluster-node-timeout is its default of 15 s, or tuned to 0.5 s. Failures strike under 55,000 requests a second, from a client that times out after 2 s, refreshes its map and resends. Every key is read back.

Made by `cargo xtask measure valkey`. Each cell is the median of its runs, then the least and the greatest; [valkey.json](valkey.json) has every run.

|  | Stripewell | Valkey | Valkey x3 | Valkey x3, tuned | goal |
| --- | --- | --- | --- | --- | --- |
| **Resident memory over raw data** |  |  |  |  |  |
| loaded | 1.42x (1.41–1.42) | 1.17x | 3.61x |  |  |
| **Operations per server CPU second** |  |  |  |  |  |
| no pipelining | 25.8k (23.6k–27.1k) | 40.5k (38.5k–41.3k) | 24.5k (24.1k–25.1k) |  |  |
| **Longest wait of any request** |  |  |  |  |  |
| two servers are killed | 0.35 s (0.34–0.45) |  | 22.3 s (21.1–23.5) | 1.03 s (1.01–1.06) |  |
| a server is frozen | 0.57 s (0.48–0.59) |  | 22.1 s (21.1–22.3) | 0.95 s (0.88–0.98) |  |
| **Wrong answers and lost keys** |  |  |  |  |  |
| two servers are killed | 0 |  | 0 | 0 | none: met |
| a server is frozen | 0 |  | 0 | 0 | none: met |

![Beside Valkey](valkey.svg)

![Beside Valkey](valkey-kill.svg)

![Beside Valkey](valkey-freeze.svg)

Measured on 2027-01-02; 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 16 cores for pinned servers; Stripewell ffe3a8f, a plain `cargo build --release`; Redis 7.0.15; Valkey 9.1.2.
