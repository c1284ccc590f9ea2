# 036 Whose pauses they were

Subject: speed. State: current.

Pace maintenance by time, and give pages back little by little.

**Problem.** p99.9 was 19 ms during compaction and 26 ms in a mass expiry, against a goal of 5. Even a calm p99 was
milliseconds, and rose and fell about three times a second. We had put most of that down to the host.

**Telling them apart.** A build logged every long turn with its wall time, its thread's CPU time and its phases, and the
harness noted how long each server stood runnable (`/proc/PID/schedstat`). All figures are from four nodes at 2+2, so that
each could have a core, beside Redis on the same cores. Other work shared the machine throughout.

| found | how it showed | whose |
|---|---|---|
| The kernel packs light loads onto one core | At 5,000 requests a second a node, nodes stood runnable 1% to 21% of the time beside idle cores, and read p99 was 0.3 to 3.8 ms. Held to a core each: 0%, and 0.12 to 0.19 ms. | the machine's |
| A tick gave back all the pages of the last 100 ms | Turns of 7 to 14 ms, all CPU, exactly a tick apart | ours |
| Chores ran back to back | Every node at 100%, and the turns that their deltas lengthened earned them more steps | ours |
| A lane that had moved away was unmapped at once | A slowest write of 19 and 31 ms while a node with lanes of 100 MB was drained | ours |

The first is very likely the sawtooth, which the same program had in some runs and not in others, though we did not
get its period back. The harness now holds each server to a core in open loop, whoever it is.

**What changed.**

- A lane gives pages back as it shrinks, 16 KiB at a time, and a departed lane 256 KiB in each turn. The drain's slowest
  write fell to 5 and 7 ms.
- Chores are paced by time (`lanes/pace.rs`), in steps a fifth of their former size. They wait for a turn that has nothing
  to send, and take a sixteenth of the time, or a quarter when they are behind. With no clients they never rest.

At 22,000 requests a second a node, in two rounds. The rows for compaction and expiry give the p99.9 of writes, the slower kind.

| | before | after | Redis |
|---|---|---|---|
| calm, read p99 (four runs) | 176-210 µs | 103-127 µs | 128-199 µs |
| calm, write p99 (four runs) | 461-676 µs | 255-301 µs | 133-206 µs |
| after half is deleted | 9.2, 9.8 ms | 2.6, 1.9 ms | 0.9, 0.4 ms |
| while half a million keys expire | 88, 19 ms | 13, 11 ms | 28, 27 ms |

"After" also has the work on the write path. In both of its expiry runs the nodes stood runnable for a sixth of the time, and
a profile of a later one found a compiler on their cores. So that row was run fifteen more times. In the twelve in which nodes
stood runnable for 2% of the time or less, the median was 3.3 ms: eight were under 5 ms, two gave 6 and 8, and two gave 22 and
31, each from one stall that no trace has caught.

**What failed.**

- *Small steps alone.* One step of 6 KiB at a time, each in another lane, left the tail where it was and did half the
  work for the CPU: a step's packets cost as much as the step. A node that is behind now does up to eight in one lane.
- *No rest for a node with long turns*, so that a saturated one would keep up. A parity's work for other nodes' chores
  makes its turns long too, so the whole cluster stayed in that gait. A quarter of the time is enough: the peak of memory
  under constant rewrites was 1.664x before and 1.665x after.
- We looked for the 20 ms in the size of a step. It was in `madvise`, which no step contained.

**Left.** A tick still takes 0.2 to 0.4 ms, ten times a second, and trimming the heap 0.3 ms once a second.
