# 081 Compacting once sizes settle

Subject: memory. State: current.

Compact further once a lane's sizes have settled.

**Problem.** At 4+2, incompressible values had been seen at 1.69x after a drift in size, against a promise of 1.7x. With 2 GB on eight nodes, 20 s after every value had been
rewritten at twice its size, `status` gave 1.66x, in one run:

| of the raw data | before | after |
|---|---|---|
| records and index | 1.01 | 1.01 |
| holes | 0.028 | 0.006 |
| parity | 0.53 | 0.52 |
| the program's pages in ten processes, and their heaps | 0.08 | 0.08 |
| in all | **1.66** | **1.63** |

The holes were exactly what compaction is told to leave, and each costs its parity too.

| option | verdict |
|---|---|
| Lower thresholds at all times | Tried in [027](027-a-chart-outside-the-lane.md): 0.004x for a quarter more CPU a write. Rewrites make holes as fast as they are closed. |
| Lower thresholds while the node has CPU to spare | Not built. A lightly loaded node would compact for ever, at the cost of its tail latency. |
| Unmapping the program's pages | Refused in [025](025-the-last-tenth-of-memory.md), since it lowers the figure and saves nothing. |
| **A quarter of the thresholds, once a lane's records have kept their size for 2 s** | Chosen. The work is done once, and stays done. |

**Limits.** This wins nothing while a lane is still being rewritten at new sizes, so the peak under constant rewrites is what it was. Most of what is left above 1.52x
is the processes themselves, at 19 MB each, which only a small cluster notices. The real remedy is the default of 6+2.
