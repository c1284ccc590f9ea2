# 070 An estimate from a sample

Subject: backups. State: current.

`estimate` stores its sample in a real keyspace, rather than model one.

**Problem.** With compression, the memory that data takes depends on the data. A new user cannot work it out from a ratio.

**Decision.** `estimate` stores its sample in a real keyspace, with the real trainer and codecs, and asks for each key's footprint. So it has no model of records, indexes or trees to go stale.
Only the step from lanes to a cluster is a formula, and the room that a node keeps free comes from `node` itself.

Keys come from `RANDOMKEY`. The first pages of a `SCAN` would be cheaper, but newer servers scan slot by slot. Values are read with `GETRANGE` and one page of `HSCAN` or its like, and not with `DUMP`, which would stall a Redis on a large key.

## Against really loading it

Each kind of data was written by clients to a Redis 7.0, and to eight nodes, which then rested for 45 s. The estimate is of the Redis: the least and the greatest of three, in MiB. Release build.

| data | code | raw | estimated | data lanes | estimated | with parity | estimated |
|---|---|---|---|---|---|---|---|
| `bench --values json`, 700,000 keys | 6+2 | 677 | 676–678 | 247 | 231–233 | 332 | 312–314 |
| `--values mixed` | 4+2 | 449 | 445–451 | 223 | 207–210 | 338 | 315–319 |
| `--values noise` | 4+2 | 734 | 720–738 | 746 | 727–745 | 1,131 | 1,106–1,133 |
| 150,000 each of hashes, sets and tokens, and 300 sorted sets of 3,000 | 6+2 | 298 | 275–293 | 251 | 235–260 | 372 | 318–351 |

- **I guessed 12 MiB for a node beside its lanes.** It was 20 with noise, and 29 to 31 where dictionaries were in use. The constant is now 28, fitted to these same runs. With it, the estimate of all that eight nodes hold is from 11% under to 5% over.
- **The first version left out that each lane has a dictionary**, and was 9% under for JSON. What is still missing is mostly the holes that are left when records are compressed after they were written.
- **A few large keys make a sample uncertain.** In the last row 300 keys have an eighth of the bytes, and the command said "give or take 11%". They also make lanes unequal, so parity took 1.45 times its share, where the formula has 1.03.
  A larger cluster would have more of them in each lane.

One more run on JSON was discarded: its Redis reported 861 MiB in use where the others reported 798, so it did not hold the same data. I did not find out why.
