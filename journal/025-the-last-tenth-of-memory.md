# 025 The last tenth of memory

Subject: memory. State: current.

Trade some speed for memory under rewrites, since memory is the promise.

**Problem.** The keyspace alone predicted 1.59x at 4+2 under constant rewrites (`006`). Measured from outside, with 2 GB
raw on eight nodes and every key rewritten as fast as they would take it, the peak at `2e2e35f` was 1.73x: over the promise.

**Where it went**, over raw data: the lanes and their parities 1.61, the processes' heaps 0.065, and the program itself
0.04, since its pages are resident in each of nine processes.

| change | result |
|---|---|
| A tail that empties gives its buffer up, and followers are told the stable mark once they keep 8 KiB for nothing | A node's heap fell from 16 MB to about 7. Hundreds of tails had each kept room for their own busiest moment. |
| Holes are widened above 2.8% free rather than 4% | A small lane's worst waste fell from 5.8% to 4.4%. Compaction's share of the deltas rose from 22% to 34%. |
| Chores get a step for every 400 µs that clients took of the turn, not one a turn | Holes at full load fell from 0.04 to 0.03. One step a turn starved compaction just when turns were long. |
| Building the control plane's libraries for size | The program shrank by 4%. Not kept. |
| Unmapping the program's pages after it starts | Not built: they are shared and clean, so it would lower the figure and save nothing. |

Together they brought the steady state under that load to 1.65x, and the peak to 1.68x. But the baseline, `8b8ce71`, measured
afterwards in the same way, peaks at 1.67x: this mostly won back what the work on speed had cost. The second is paid for in speed, and the keyspace's tests
were moved with it, to a tighter bound on waste and a looser one on bytes moved. Memory is the promise, and speed a goal.

**Wrong guess.** That keeping a tail's deltas end to end, to save an allocation each, was free. It was the larger part of
those heaps.

Most of what is left above 1.52x comes of the cluster being small: lanes of 4 MB wander by a few percent, a parity follows
the longest of four, and the program weighs 10 MB a node. At 25 GB a server all three should fade.
