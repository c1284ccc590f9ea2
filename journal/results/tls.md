# The cost of TLS

As for speed, without TLS and with it on client, peer and controller connections.

Made by `cargo xtask measure tls`. Each cell is the median of its runs, then the least and the greatest; [tls.json](tls.json) has every run.

|  | Stripewell | with TLS |
| --- | --- | --- |
| **Operations per server CPU second** |  |  |
| 8 nodes, no pipelining | 56.9k (52.5k–59.6k) | 46.3k (45.9k–54.5k) |
| 8 nodes, 16 deep | 199k (165k–209k) | 148k (137k–158k) |
| **Operations a second** |  |  |
| 8 nodes, no pipelining | 408k (382k–444k) | 347k (345k–407k) |
| 8 nodes, 16 deep | 1.44M (1.17M–1.55M) | 1.09M (1.03M–1.24M) |
| **Read p99** |  |  |
| 8 nodes | 185 µs (165–397) | 224 µs (187–242) |
| **Write p99** |  |  |
| 8 nodes | 500 µs (442–2392) | 610 µs (496–672) |

![The cost of TLS](tls.svg)

Measured on 2027-01-01; 20 cores of AMD EPYC, 125 GiB, Linux 7.3; 10 cores for pinned servers; Stripewell 3a66706; Redis 7.0.15.
