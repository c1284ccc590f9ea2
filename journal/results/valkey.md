# Beside Valkey

Ten nodes at 6+2 with state directories, or ten masters with no replicas or two each, hold 15 GB of incompressible values of 100 B to 4 KB. Zipf keys, 77% reads, no pipelining. Valkey's cluster-node-timeout is its default of 15 s, or tuned to 0.5 s. Failures strike under 55,000 requests a second, from a client that times out after 2 s, refreshes its map and resends. Every key is read back. Valkey makes no new replica, so it has no time to protection.

Made by `cargo xtask measure valkey`. Each cell is the median of its runs, then the least and the greatest; [valkey.json](valkey.json) has every run.

|  | Stripewell | Valkey | Valkey x3 | Valkey x3, tuned | goal |
| --- | --- | --- | --- | --- | --- |
| **Resident memory over raw data** |  |  |  |  |  |
| loaded | 1.39x | 1.16x | 3.49x |  |  |
| **Operations per server CPU second** |  |  |  |  |  |
| no pipelining | 28.1k (19.0k–29.6k) | 42.5k (31.6k–44.5k) | 24.2k (24.1k–25.9k) |  |  |
| **Time to full protection** |  |  |  |  |  |
| two servers are killed | 6.92 s (6.73–6.95) |  |  |  |  |
| a server is frozen | 3.55 s (3.28–3.96) |  |  |  |  |
| **Longest wait of any request** |  |  |  |  |  |
| two servers are killed | 0.38 s (0.34–0.38) |  | 23.3 s (23.2–23.5) | 0.97 s (0.95–1.09) |  |
| a server is frozen | 0.23 s (0.22–0.24) |  | 22.5 s (21.5–23.3) | 0.97 s (0.88–1.02) |  |
| **Pod time lost: requests over 20 ms, over the rate** |  |  |  |  |  |
| two servers are killed | 124 ms (109–134) |  | 1436 ms (1434–1437) | 336 ms (306–434) |  |
| a server is frozen | 28.4 ms (23.4–31.2) |  | 930 ms (928–936) | 255 ms (177–268) |  |
| **Wrong answers and lost keys** |  |  |  |  |  |
| two servers are killed | 0 |  | 0 | 0 | none: met |
| a server is frozen | 0 |  | 0 | 0 | none: met |

![Beside Valkey](valkey.svg)

Measured on 2027-01-10; 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 16 cores for pinned servers; Stripewell b1045864, a plain `cargo build --release`; Valkey 9.1.0.
