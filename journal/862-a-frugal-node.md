# 862 A frugal node

Subject: memory. State: current.

A node that would pass 1.7 times its raw data under heavy rewrites, and need not, keeps half the holes and gives its links half the room, at the price of a third of its fastest writes.

**Problem.** Eight nodes at 4+2 with 2 GB reached 1.70x under rewrites, and as their values' sizes changed. With the program's own pages counted in every process, that was 1.73x.
At the peak, of 1,889 MiB raw, the lanes took 3,007. Holes and their parity were 86 of that. The heap took 118, the logs 44, and the state directories' reserves 24. In calm the heap took 64, and the logs 9.

## Options

| option | verdict |
|---|---|
| Fewer holes in every node | Not tried. A large node has room for them, and would pay for compaction for nothing. |
| Fewer holes in every node that has no surplus | Not tried. That includes every trial cluster, which is over 1.7x whatever it does. |
| Tighten when the measured ratio is too high | Not tried. Tightening would end its own reason, so it would come and go. |
| **Tighten where the ledger reckons that it makes the difference** | Chosen. It goes by the lanes without their holes, so it is steady. That is nodes of about 175 to 470 MB at 4+2, and 60 to 115 MB at 6+2. |

The reckoning takes a node under rewrites to use two thirds of what the ledger assures it besides its lanes, and a frugal one two fifths. Both shares were fitted to this one cluster.

## Figures

The cluster had state directories, eight cores, and 1.8 million keys of 100 B to 4 KB. Each cell has three runs, on a machine where other clusters were being loaded too. Memory is the processes' anonymous memory and their files, over the raw bytes at that moment.

| | the first release | now, never frugal | now |
|---|---|---|---|
| peak, rewrites flat out | 1.700, 1.699, 1.704 | 1.703, 1.701, 1.701 | **1.674, 1.684, 1.673** |
| peak, sizes double | 1.672, 1.674, 1.675 | 1.683, 1.679, 1.680 | 1.656, 1.657, 1.657 |
| peak, sizes halve | 1.694, 1.694, 1.699 | 1.699, 1.699, 1.700 | **1.670, 1.669, 1.670** |
| the same by `INFO`, with the program's pages in every process | 1.718, 1.724, 1.728 | 1.734, 1.734, 1.725 | 1.708, 1.703, 1.704 |
| thousands of rewrites a second, flat out | 215, 199, 254 | 204, 199, 209 | **136, 136, 137** |
| the same as sizes halve | 117, 115, 124 | 114, 113, 116 | 108, 107, 111 |

The holes fell from 57 MiB to 30, and the logs from 44 to 38. The two changes were not measured apart.
The same data at 6+2 is not frugal, and peaked at 1.526 to 1.530, where the first release had 1.525 to 1.529.

## What is left

Counting the program in every process, the peak is still just over 1.70x. The price is high, because steady rewrites leave more holes than a frugal node may have, so it widens holes all the time. The promise comes before speed.
`cargo xtask measure peaks` has not been run again, so the backup, the overload and 12 GB at 6+2 are not measured with this.
