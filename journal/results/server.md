# A whole server

The servers' cores stand for one machine, which runs this many nodes or masters, each held to a core. The figure is the highest rate, in open loop, at which p99 stays within 1 ms for reads and 2 ms for writes. The data and the mix are as for speed. The nodes hold each other's parities, so the machine does as much parity work as it causes, as it would in a fleet. Four nodes cannot hold a wider code, but a write costs the same at any k.

Made by `cargo xtask measure server`. Each cell is the median of its runs, then the least and the greatest; [server.json](server.json) has every run.

|  | Stripewell | baseline | Redis | Valkey |
| --- | --- | --- | --- | --- |
| **Most requests a second within the limits on p99** |  |  |  |  |
| 4 at 2+2 | 145k | 160k | 235k | 285k |
| 8 at 6+2 | 230k (195k–240k) | 240k (235k–260k) | 410k (320k–440k) | 430k (430k–450k) |
| **Cores that the servers kept busy** |  |  |  |  |
| 4 at 2+2 | 3.46 | 3.44 | 3.73 | 3.58 |
| 8 at 6+2 | 6.73 (6.72–6.96) | 6.83 (6.43–6.86) | 6.76 (6.30–6.77) | 6.67 (6.59–6.79) |

![A whole server](server.svg)

Measured on 2027-01-01; 32 cores of AMD EPYC, 125 GiB; 16 cores for pinned servers; Stripewell 6d3b2b5, a plain `cargo build --release`; baseline `bcef162`; Redis 7.0.15; Valkey 9.1.2.
