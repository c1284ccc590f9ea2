# The cost of many small lanes

Eight nodes at 4+2 hold 2 GB raw, in more and more stripes.

Made by `cargo xtask measure lanes`. Each cell is the median of its runs, then the least and the greatest; [lanes.json](lanes.json) has every run.

|  | Stripewell |
| --- | --- |
| **Resident memory over raw data** |  |
| 16 stripes | 1.59x |
| 64 stripes | 1.59x |
| 256 stripes | 1.61x |
| 1024 stripes | 1.64x |
| **Operations per server CPU second** |  |
| 16 stripes, 16 deep | 190k (186k–205k) |
| 64 stripes, 16 deep | 190k (189k–193k) |
| 256 stripes, 16 deep | 160k (155k–163k) |
| 1024 stripes, 16 deep | 129k (119k–135k) |

![The cost of many small lanes](lanes.svg)

Measured on 2027-01-01; 32 cores of AMD EPYC, 125 GiB, Linux 7.3; 24 cores for pinned servers; Stripewell 06c66f0; Redis 7.0.15.
