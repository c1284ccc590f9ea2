# 087 What a rebuild costs

Subject: rebuilding. State: current.

Larger batches and fewer copies take a rebuild's CPU to 0.6 of what it was.

**Problem.** A rebuild took 6.6 CPU seconds for each GiB at 4+2, all on the threads that serve clients. The goal was 3.

Each GiB rebuilt is four GiB sent, whoever adds them up. So the goal allows 0.75 s for each GiB that is read from cold memory, framed, checksummed twice, passed through TCP and multiplied, and
that must also pay for the fresh memory and the survey of the free map.

These are shares of the survivors' samples, with 0.8 GiB a node and no clients. Other work kept the machine at a load average of 40 or more, so they show causes and are poor as sizes.

| | before | with direct decodes | and with larger batches |
|---|---|---|---|
| CPU seconds a GiB | 8.2 to 9.1 | 8.0 | 6.9 to 7.3 |
| checksums of pages and frames | 23% | 16% | 14% |
| waking and switching threads | 15% | 15% | 5% |
| copies outside the kernel | 6% | 10% | 13% |
| the kernel's copies | 6% | 7% | 10% |
| zeroing pages, for lanes and for TCP | 4% | 5% | 7% |
| the code's arithmetic | 4% | 4% | 6% |

**What was kept.**

- A direct decode needs no scratch and no residual, and its senders verify nothing ([086](086-a-cold-key-in-one-round-trip.md)).
- Batches are larger. Decodes start four at a time, a turn may send 512 KiB, an idle node sleeps until its token bucket is half full, and on a short path a window grows to what it delivers in 0.5 ms.
- Only the rest of a frame that has begun is copied out of the read buffer. Before, everything that was read with it was.
- A fold prefetches the page that it will verify four pages later.
- A thread faults in the lane's memory 2 to 4 MiB ahead of the rebuild.
- The default rate limit is 1 GiB/s, and so 512 MiB/s on a busy node. A survivor in Kestrel's pod sends 8.5 GiB, so 20 s needs 435 MiB/s. The windows keep a slower link from queueing.

**Wrong guess.** That not verifying pages at the sender would save all the time that the profile showed there. It was the first to touch cold memory, and without it the copy into the outbox waits instead: that copy is now the
largest single item, at 10%. Nor is most of the zeroing the lane's. Six points of the seven are TCP's send buffers, on a kernel that zeroes whatever it allocates.

**Off the event loop.** Only the page faults could leave, and they are under a tenth. The rest is moving bytes through a link, which the event loop owns.

| not built | would save | why not |
|---|---|---|
| A second connection to each peer for snapshots, on its own thread | Perhaps half of the event loop's part, and no CPU | Folds must stay in order with the deltas. Snapshots need not, but it takes a second handshake, a second way to resume, and a thread that the simulator cannot run. |
| Writing pages to the socket straight from the lane | One copy, and none of the wait for memory | A frame must be kept as it was sent until it is acknowledged, and the lane goes on changing. |
| No frame checksum on snapshots, since their sum is verified | About 4% | Frames mix them with deltas. |

**Result.** On a quiet machine it is about 0.6 of what it was, which **misses** the goal: [records/scale.md](records/scale.md#a-death-at-a-real-size) has the figures.
