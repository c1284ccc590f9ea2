# 122 Direct reads, and pipelines that stay together

Subject: speed. State: current.

Plain reads need no transaction; which prototypes were taken, and which were not.

**Problem.** At `75b45f2` a `GET` took 6,339 instructions at 16 deep, and a `SET` 43,709 on its three nodes ([120](120-a-guard-with-no-clock.md)). Ten prototypes each shortened the path.

| change | decision |
|---|---|
| **A read of a saved value needs no transaction** | Taken, for `GET`, `HGET` and a bare `GETEX`, compressed or not. The prototype was a second dispatcher for `GET` alone, at 3,030 instructions. This one costs 320 more, and comes after the usual checks of rights, `MULTI` and statistics. A command declares it in its table row. It also notes its lane, so that a crash in it is blamed on that lane. |
| **A transaction works out its pages only once it writes** | Taken. |
| **No dispatch for each extent** | Taken in safe code: a delta asks for both planes once. The prototype cached raw pointers, and with other trimming gained about half as much again. |
| **Ready replies wait 40 ms for their batch, and not 5** | Taken. A saturated node's turns are longer than 5 ms, so it sent several packets just when it could least afford to. Segments a request fell from 0.32 to 0.24. The price: a read that is ahead of a stalled write in one batch waits 40 ms. |
| **No look back beside a write of the same pipeline** | New. Copying for look backs was 1.4% of a profile at 16 deep, for replies that then waited for their own batch's write. It still happens if a follower is unreachable. Without this change, throughput was 0.91 (quartiles 0.89 and 1.06). |
| **A slot's lane is guessed, and then searched for** | Taken. Kestrel has 16,380 ranges. |
| XXH3 with AVX-512 | No. Hashing fell from 4.1% of the profile to 3.1%, for a copy of a library's algorithm in unsafe code. |
| Deltas and acknowledgements encoded by hand | No. It saves 1,550 instructions, or about 1% of the time, for a second codec that must match postcard's bytes in every version. |
| Deltas wait for an idle turn, at any load | No. Unpipelined it gave 0.70 of Redis against 0.69, and a lone write took 3,600 more instructions and three more polls. |
| Deltas wait only after a turn with several inputs | No. That spares the lone write, but in five rounds it gave 0.67 against 0.70, and 0.69 against 0.67 at 16 deep. Latencies did not differ either. |
| Peers are written to before clients | No, and not measured again. Its prototype's one run cut write p99 by a quarter, and raised read p99 by a half. |

| instructions at 16 deep, on all nodes | `75b45f2` | `d58d6fc` |
|---|---|---|
| `GET` | 6,339 | 3,350 |
| `GET`, compressed | 13,099 | 9,969 |
| `HGET` | 6,594 | 3,549 |
| `SET` with an expiry | 43,709 | 38,044 |
| `EXPIRE` | 25,834 | 23,083 |
| `HSET` | 43,046 | 37,544 |

**A direct read never shows an unsaved write.** It gives up if its key has one. With that check taken out [direct-only-saved], 3 of the first 13 seeds were not linearizable.
The keyspace's model compares direct reads with its own map, and a property test compares replies with and without them.

**What went wrong.** `GETEX` is declared a write, so a bare one first stopped looking back beside itself. The test of unsaved writes caught that.
