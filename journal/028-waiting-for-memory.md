# 028 Waiting for memory

Subject: speed. State: current.

Prefetch in batches, and use huge pages only in large lanes.

**Problem.** With the chart ([027](027-a-chart-outside-the-lane.md)), the top of the profile was still all waits: for a bucket,
then its record, then the pages that a write checks. On this virtual machine one miss in 128 MB takes about 200 ns, and in 2 GB 390.

**First try: no gain.** Each request of a pipeline was parsed ahead, and a prefetch issued for its bucket. That gave 5.1 µs an operation
against 5.3, which is noise, and the profile now had its peak *on the prefetch instructions*.

A loop of 16 random reads in 96 lanes of 2 MB, with some work between them, showed why. In ns for each, of which about 50 are the work:

| | no prefetch | a prefetch as each address is known | all 16 prefetches back to back |
|---|---|---|---|
| one line, small pages | 430 | 213 | 77 |
| 1 KiB, small pages | 518 | 222 | 127 |
| one line, huge pages | 213 | 49 | 58 |

A prefetch does not wait for its data, but it does hold its place in the processor until its address is translated, and with small
pages that is most of the wait. With a few hundred instructions between them, only two overlap.

**What was kept** (`39fb292`).

- `Prefetches` only notes addresses, and issues up to 32 runs in a tight loop. Parities note a whole frame's extents that way.
- A `Trail` is a look-up cut into steps. All of a pipeline's keys take each step together.
- Requests that come alone are foreseen as they are read, and run at the end of the turn, so that connections share their waits too.

The gain was modest: 7% without pipelining and 3% or less 16 deep, in three noisy rounds on 400,000 keys. Under Zipf traffic half the
keys asked for are in the cache already, and looking ahead parses each request twice. But the cost of an operation now hardly grows with the data,
and Redis's does. In µs, 16 deep, on six nodes:

| keys | Stripewell | Redis |
|---|---|---|
| 400,000 | 4.9 | 2.6 |
| 3,000,000 | 4.9 | 3.5 |

**Huge pages.** Everywhere, they doubled the memory of small lanes ([024](024-what-a-write-costs.md)). In lanes of 270 MB, near
Kestrel's size, they saved 9% of the CPU without pipelining and 7% with it, in the median of seven rounds, for 1.6% more memory.

| option | verdict |
|---|---|
| Large lanes take huge pages as they grow | Half of one is wasted at the top of each lane, and the fault that makes one takes 4 ms on this machine. |
| **Only the lower fifteen sixteenths of a whole lane of 64 MB or more may be gathered, by the kernel, in the background** | Chosen (`4cf243f`). No waste and no fault. |

At its default pace the kernel gathers 16 MB every ten seconds, so a full server takes some hours to get the gain, and no short
benchmark of ours shows it. [The record](records/operating.md) says how to hurry it. At first every lane took part. But the kernel locks the
process's memory while it copies a page, and in one long run on this virtual machine that lined up with stalls of 4 to 38 ms, though in
another it did only once in six. Small lanes gain nothing for that risk. It was not measured on bare metal.

**Smaller things**, each a few per cent of the profile and none measurable alone.

- Unsaved deltas lay end to end in a vector for each tail, whose growing and sliding took 8% of a write. A box for each moved the
  cost into `malloc`, at 5% of the mix. They now come from shelves of spare buffers that a node's lanes share.
- An envelope is copied whole, rather than a byte at a time.
- A faster page hash was looked for. xxh3 takes 38 ns for a hot page, and the best CRC 34: its cost is the miss, not the arithmetic.

**What many lanes cost.** With 4 or 16 data lanes a node instead of 64, an operation took 12% less CPU, since each lane has a header page, a
chart and tails to keep warm, and its own acknowledgements. That is the price of being able to grow eightfold, and `--stripes` sets it.
