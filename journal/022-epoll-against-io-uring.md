# 022 epoll against io_uring

Subject: speed. State: current.

Stay with epoll: io_uring saved system calls, but no CPU.

**Problem.** Without pipelining, a node did about 0.6 of Redis's operations for each CPU second, and two thirds to three
quarters of its time was in system calls. io_uring had saved 7-16% in an echo test. We guessed that the calls
themselves were the cost. They are not, and the loop is still the one of [013](013-the-event-loop-and-the-doors.md).

**What was built.** All are switched by the environment in `696392c`, and removed in `045f62a`.

- *Hybrid* (`1bbd46a`): epoll for readiness, then one submission for up to 16 reads, and one for up to 16 writes. Nothing
  stays in the ring between calls, so it would not have delayed a killed process's ports.
- *Ring* (`3ce8c65`): multishot receives into a ring of provided buffers, registered files, `SINGLE_ISSUER` and
  `DEFER_TASKRUN`, and a turn's sends and its wait in one call, timed to the microsecond. It has no backpressure, slice
  for clients, half-close or TLS, so its figures are an upper bound.
- Three ideas that need no ring: Reno for the machine's BBR; writing to peers before clients; and *pacing*, where a node
  that had four events or more sleeps until 200 us after its turn began, to gather more.

**Measuring.** Six nodes at 4+2 on six cores of a virtual machine, the benchmark on four more, over loopback, with its
usual mix on 150,000 keys. Taking turns did not work: one binary gave quartiles of 33 and 56 thousand operations a CPU
second over 35 short runs, as the host's speed wandered. So in closed loop all the clusters ran *at the same time* on the
same cores, and each was charged its own processes' CPU. That leaves no core idle, so open loop was still run in turns.

Operations for each server CPU second, over those of the same binary with a plain call for each read and write. Each
closed-loop figure is a fresh set of clusters, and the mean of four runs. Open loop is 11 runs at 22,000 a second a node.

| | no pipelining | 16 deep | open loop | its read p99, ms (quartiles) |
|---|---|---|---|---|
| plain calls, peers first | 1 | 1 | 1 | 7.5, 10.1, 13.9 |
| the same again, as a control | 1.02, 1.00, 0.99 | 1.12, 1.01, 1.01 | | |
| hybrid | 1.00, 1.00, 0.96 | 1.03, 0.99, 1.01 | 0.98 | 6.7, 13.9, 19.1 |
| ring | 0.97, 0.98, 0.95 | 1.13, 1.01, 1.04 | 1.01 | 8.2, 12.0, 13.9 |
| Reno | 0.99, 1.02, 0.96 | 1.02, 1.00, 1.00 | 0.99 | 5.8, 6.1, 15.7 |
| writes in the node's own order | 1.00, 1.01, 0.98 | 1.01, 1.02, 1.01 | 1.00 | 7.5, 12.8, 15.4 |
| pacing | | | 1.08 | 5.2, 7.2, 7.5 |
| Redis | 1.60, 1.60, 1.53 | 3.21, 2.91, 2.97 | 1.36 | 5.2, 6.7, 8.2 |

The open-loop ratios are good to about 0.04. The tails are mostly the host's, as Redis's show, and separate nothing. In an
earlier series the loop as it stands was within 5% of the first row in closed loop, and 2% in open loop.

**Why.** The rings did what they promise, to something that was cheap. One run each, no pipelining, on an earlier build:

| | system calls an operation | CPU in the kernel | in `tcp_sendmsg` | in `tcp_recvmsg` | in `epoll_wait` |
|---|---|---|---|---|---|
| epoll | 2.9 | 76% | 59% | 9% | 3.6% |
| hybrid | 0.7 | 75% | 55% | 9% | 2.8% |
| ring | 0.25 | 75% | 54% | 10% | 0 |

The cost is TCP's, for each segment, however it is asked for. On loopback the sender also runs the receiver's half of the
stack, which was a third of all CPU. Besides the request, an operation puts 1.4 segments on the wire, and Redis's 1.0.
Only sending fewer would help. A real network card, or a kernel whose entry is dearer, might change the answer.

**Choice.** epoll. A ring would add `unsafe`, a fallback and a second path to test, for nothing that we could measure.
Pacing was the only gain, and it is bought with latency: in the calmer of two series it gained 6%, and the median read went
from 125 to 324 us.

**A wrong turn.** The first hybrid wrote each connection once in a turn, and so left a link's first frame behind its
greeting. Many links ended up with two connections, one for each direction, as happens when both ends dial at once. TCP
then has no data to carry its acknowledgements: at eight nodes, bare ones rose from 0.11-0.14 an operation to 0.22-0.30. We
first blamed the kernel. The figures above were taken after the fix.
