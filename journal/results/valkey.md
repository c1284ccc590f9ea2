# Beside Valkey

Ten nodes at 6+2 with state directories, or ten masters with no replicas or two each, hold 4 GB of incompressible values of 100 B to 4 KB. Zipf keys, 77% reads, no pipelining. Valkey's cluster-node-timeout is its default of 15 s, or tuned to 0.5 s. Failures strike under 55,000 requests a second, from a client that times out after 2 s, refreshes its map and resends. Every key is read back. Valkey makes no new replica, so it has no time to protection.

Made by `cargo xtask measure valkey`. Each cell is the median of its runs, then the least and the greatest; [valkey.json](valkey.json) has every run.

|  | Stripewell | Valkey | Valkey x3 | Valkey x3, tuned | goal |
| --- | --- | --- | --- | --- | --- |
| **Resident memory over raw data** |  |  |  |  |  |
| loaded | 1.44x | 1.17x | 3.61x |  |  |
| **Operations per server CPU second** |  |  |  |  |  |
| no pipelining | 25.1k (24.8k–27.8k) | 37.5k (34.0k–38.7k) | 23.2k (23.0k–24.5k) |  |  |
| **Time to full protection** |  |  |  |  |  |
| two servers are killed | 10.4 s (9.43–11.3) |  |  |  |  |
| a server is frozen | 3.91 s (1.95–4.83) |  |  |  |  |
| **Longest wait of any request** |  |  |  |  |  |
| two servers are killed | 0.39 s (0.33–0.40) |  | 23.9 s (23.7–24.3) | 1.08 s (0.94–1.08) |  |
| a server is frozen | 0.30 s (0.24–0.37) |  | 20.8 s (20.8–23.2) | 0.97 s (0.87–1.01) |  |
| **Pod time lost: requests over 20 ms, over the rate** |  |  |  |  |  |
| two servers are killed | 118 ms (105–155) |  | 1450 ms (1446–1453) | 367 ms (336–373) |  |
| a server is frozen | 60.3 ms (42.9–72.5) |  | 958 ms (957–959) | 220 ms (180–275) |  |
| **Wrong answers and lost keys** |  |  |  |  |  |
| two servers are killed | 0 |  | 0 | 0 | none: met |
| a server is frozen | 0 |  | 0 | 0 | none: met |

![Beside Valkey](valkey.svg)

![Beside Valkey](valkey-kill.svg)

Measured on 2027-01-08; 32 cores of AMD EPYC, 125 GiB, Linux 6.18; 16 cores for pinned servers; Stripewell 9332a764, a plain `cargo build --release`; Redis 7.0.15; Valkey 9.1.2.
