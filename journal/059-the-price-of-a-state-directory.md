# 059 The price of a state directory

Subject: failures. State: replaced in part by 060.

Three tunings of the undo log gained nothing.

> **Replaced in part by [060](060-a-delta-written-once.md):** the log.

**Problem.** Returns and state directories had passed the simulator, but had never run at a real size. The goal was under 5% of CPU
and 0.01x of memory, with a node back in under 5 s.

`cargo xtask measure return` was written to find out. Every figure here comes from a 32-core virtual machine that other work kept
at a load average of 50 to 150, one run each. They show causes, and are poor as sizes.

## CPU and memory

Two clusters take Kestrel's load side by side, one with state directories, so that drift favours neither. At 0.5 GiB a node:

| the log | load average | extra CPU | extra memory | extra samples in copies, hashes and log encoding |
|---|---|---|---|---|
| as written: a checkpoint at 24 KiB, or twice the last | 58 to 67 | 3.2% | 0.038x | 9.4% |
| its next bytes prefetched with the delta's pages | 69 | 3.6% | 0.033x | 11.0%, the prefetches included |
| a checkpoint at eight times the last, and shrinking only on a tick | 87 | -4.5% | 0.067x | 12.2% |
| a checkpoint at 16 KiB plus four times what is unsaved | 111 | 9.0% | 0.040x | 9.9% |

The total is mostly noise. It also flatters the log: a node that is not saturated pays for a slower turn with a larger batch, and so
with fewer system calls. The last column is steadier, and is nearer to what a saturated node would pay. No variant lowered it, so
**the log was left as it was**.

The first guess was that the log's cache misses were the cost, and it was wrong: the prefetch moved nothing. Call stacks then showed
where the copies and hashes are, as shares of all samples:

| | |
|---|---|
| checkpoints, which copy and hash every unsaved delta again | 3.9% |
| `Delta` records | 1.8% |
| `Undo` records at parities | 1.6% |
| `Undo` records of reads that look back, which change the pages twice | 1.3% |

Rarer checkpoints should then have helped. But the logs grew from 10 to 18 MB a node, and more time went to freeing and faulting
their pages, which in those runs were allocated singly. A quiet machine has fewer unsaved deltas, and may rank these differently. What would remove the first row is a ring in
which a delta is written once and stays until it is saved. That is a new format, and was not tried.

The extra memory was 11 to 13 MB a node, of which the logs were 10 MB. They follow the number of lanes, not their size. A lane's
headroom, up to a 256th of it, is also allocated in a file, where private memory is only promised. At 4 GiB a node those two should
come to a little under 0.01x. That is arithmetic, not a measurement.

Huge pages were not tried. This kernel gives none to a tmpfs that is not mounted for them, and the runs are too short for private
lanes to be collapsed into them either. So a long-running node may pay up to the 7% to 9% of [028](028-waiting-for-memory.md) more.

## What else the runs found

- **Replays waited behind the rebuild that they would have made needless.** They shared its queue, in the order of stripes. After a
  pause at 1 GiB, lanes came back one by one for 5.6 s. Replays now go first, and the next run took 1.7 s. That run also had a
  higher scheduling priority, so not all of the gain is the change's.
- **Restarting every node moved 20 lanes for nothing.** The first nodes to be reopened looked unevenly loaded, since the rest of their
  lanes still counted for the dead. A pod is no longer rebalanced while one of its nodes has lanes to take back.
- **A takeover spent up to a sixth of the nodes' time in `fallocate`**, and more in freeing it all when the old holder came back. A
  lane that is being rebuilt is touched at random, and each touch of 1 KiB allocated 16 KiB. It now allocates one page of the system's.
  The gain was not measured apart. A restart also no longer allocates files that have no holes.
- **The bound on replay logs went from 1% to 3% of the lanes.** Five seconds replayed 95 to 100 MB, from seven nodes. That fits either
  bound, but the logs go on growing until the node has caught up, and a node with a hot key has more than its share.
  After a real death the logs are wasted: they reached 768 MiB in all at 4 GiB a node, or 0.035x.
- **A saturated node catches up slowly.** One pause took 20 s, and replayed 239 MB, while the machine had no core to spare. A
  replay gets a bounded share of each turn, and writes do not. It now keeps pace with the writes ([054](054-catching-up.md)).
- **With no spare host,** four pauses of 0.8 s kept keys waiting for 1.2, 1.4, 1.7 and 2.2 s, where it was 2, 3, 5 and 9 s. What still
  grows is the probation, which doubles from 0.1 s and stops at 0.8 s.
