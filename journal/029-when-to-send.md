# 029 When to send a delta

Subject: speed. State: current.

A busy node holds its deltas until it is idle.

**Problem.** Without pipelining, a saturated node put 2.4 to 2.5 segments on the wire for each operation, against Redis's 2.0, and a segment
costs more than all else in a request ([022](022-epoll-against-io-uring.md)). [024](024-what-a-write-costs.md) had tried holding deltas
for 200 µs, to no effect. That was a wrong conclusion: a saturated node's turns are that long already.

**Tried**, all in `3893839`, with a gap of 1 ms. Takeovers, decodes and repairs never wait.

- *Always*: peers are written to once in each gap.
- *When busy*: the gap grows from nothing at 70% of a core to all of it at 85%.
- *Until idle*: the gap ends as soon as a turn finds no input.

Six nodes, medians of nine alternating rounds. CPU is operations for each CPU second, over Redis's.

| | CPU, no pipelining | its segments an operation | CPU, 16 deep | median write at 22,000 a second a node | writes a second from 8 connections a node |
|---|---|---|---|---|---|
| every turn | 0.66 | 2.54 | 0.48 | 170 µs | 121k |
| always | 0.74 | 2.12 | 0.53 | 1,500 µs | **13k** |
| when busy | 0.79 | 2.25 | 0.53 | 162 µs | **99k** |
| until idle | 0.73 | 2.30 | 0.52 | 173 µs | 120k |

On a quiet machine with eight nodes and a core for each client thread, all gains were smaller. Means of six runs, in thousands for each CPU second:

| | every turn | always | when busy | until idle | Redis |
|---|---|---|---|---|---|
| no pipelining | 31.6 | 34.2 | 33.0 | 32.9 | 44.0 |
| 16 deep | 149 | 159 | 156 | 151 | 295 |

**Choice.** Until idle, and only above 65% of a core, so that a quiet node spends no extra turn on finding that it is idle.

*When busy* was on main first (`4cf8a42`), for its better figure. But it regulates a node to about three quarters busy, and where a few
connections all wait for their writes, that is simply lost throughput. Ending the gap after a long sleep did not cure it.
Four or five per cent is not worth a fifth of somebody else's speed.

**Also tried.** Sleeping between turns, to gather requests as well, gave no more than gathering deltas did, and at 1 ms it was dearer than doing nothing.

**What is left.** Without pipelining the kernel takes 73% of a node's time, which alone is about what Redis takes in all. A read and a write for
each request are the floor, and Redis stands on it.

**A wrong suspect.** With one key taking a third of the traffic, other keys' p99 had risen to 2.3-3.7 times calm, against the baseline's
1.6-1.8, and we blamed the gathering. Without it the figures were the same. It was looking back ([024](024-what-a-write-costs.md)): each read of
the hot key undid and redid all that was unsaved, which slowed the node, which left more unsaved. Three runs each:

| looking back | calm read p99, µs | other keys' p99 over calm |
|---|---|---|
| past up to 32 KiB | 242-283 | 2.8-3.3 |
| past up to 6 KB | 285-348 | 0.9-2.1 |
| never | 399-457 | 1.6-1.9 |

So the bound is now on the work, not on each look: 32 KiB for a lane in a millisecond. That gave 1.6, 2.1 and 2.1, with a calm read p99 of 202-252 µs.
