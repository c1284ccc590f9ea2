# 144 What a write costs beyond its commit

Subject: speed. State: current.

The kernel does little more than for a bare server; parity nodes' logs keep their room. The budget of what is left.

**Problem.** [123](123-the-last-fifth-of-a-set.md) blamed most of the unpipelined gap to Redis on the kernel: more segments, and waking the parities.
So we counted what the kernel does for a request, beside a *bare server*: a hundred lines of C that send each value to two peers, add it to a parity there, and wait for the answers. It checks nothing, and survives nothing.

## Where it stands

Eight nodes at 6+2 on four cores, saturated and unpipelined, in the usual mix:

| for one request | Redis | the bare server | Stripewell |
|---|---|---|---|
| segments, the request among them | 2.02 | 2.28 to 2.33 | 2.40 to 2.45 |
| bare acknowledgements among those | 0.01 | 0.05 | 0.07 to 0.09 |
| times that a process is scheduled | 0.07 to 0.08 | 0.07 to 0.10 | 0.08 to 0.10 |
| sends, receives and waits | | 1.22, 1.16, 0.21 | 1.33, 1.22, 0.18 |
| all other system calls | | 0 | 0.03 |

Leases and stable marks are included. A lone `SET` does cost four segments between nodes, but under load they are shared.

The same shape with 1.6 GB, at `8c77824c` on a quiet machine. Each cell is the median of three runs of three alternating rounds, with the runs' range. Latencies are at 5,417 requests a second a node, with a core each and 0.8 GB.

| | Redis 7.0 | the bare server | Stripewell | the least that counts |
|---|---|---|---|---|
| µs a request, user + kernel | 4.3 + 11.1 | 1.6 + 13.2 | 7.0 + 16.0 | |
| the same, 16 deep | 2.8 + 1.1 | 1.1 + 1.8 | 3.5 + 2.2 | |
| operations a CPU second | 1 | 1.05 (0.99–1.06) | **0.67** (0.63–0.73) | 0.88 |
| the same, 16 deep | 1 | 1.38 (1.24–1.38) | **0.68** (0.67–0.68) | 1.0 |
| read p99 | 1 | 0.84 (0.76–1.23) | **1.14** (1.13–1.22) | 1.1 |
| write p99 | 1 | 1.94 (1.83–2.90) | **2.96** (2.88–3.10) | 2.5 |

**With eight nodes, all four goals are missed.** The premise was mostly wrong: of what we take beyond the bare server, two thirds is in user space, and five sixths at 16 deep.
Even with the bare server's kernel time, 0.88 would leave 4.3 µs for the 7.0 that we take.

## What was tried

Shares are of all the servers' CPU time.

| guess | what we found | decision |
|---|---|---|
| Page faults in state directories | At 16 deep, parity nodes cut their logs short and grew them again, several times in a tick: 2.5%, and 4.2% in a noisier run. A log keeps spare room only out of its node's surplus ([109](109-one-ledger.md)), and a node that owns no keys has none, however large it is. | **A parity node lends its logs three quarters of the backup's share**, which it has no use for. Under 0.5% is left. The node's bound is the same, but flat out the logs of 16 nodes took 22 MB for 19, beside 2,430 MB of lanes. |
| A turn's fixed costs | Each turn flushed the lanes twice and read its own messages, with nothing to do. Each read of a peer looked for one more frame in no bytes. | **Removed**: 150 instructions of a lone `GET`, and 680 of a lone `SET`. |
| Deltas wait while a peer is late with its answer | See below. | No. |
| `send` and `recv` without the C library's wrappers | The wrappers fell from 2.0% to 0.7%, and their callers rose by as much. It is the return from the kernel that is slow. | No. |
| A log's slot is hashed just after it is stored field by field, which stalls | Stored in whole words, it went from 0.7% to 0.6%. | No. |
| Fewer readings of the clock | All of them are 1.4% unpipelined. The three that could go bound the length of a turn. | Not built. |
| The owner hashes a delta once, for every frame and log | The frames' checksums are 0.6%. | Not built. |
| Ticks set the p99 of writes | At 5,417 requests a second a node they take 0.4% of the time. Ordinary turns of over 100 µs take 4.9%, and half of that is in `send`. | Left. |

**Waiting for a late peer** was Nagle's algorithm, for deltas only. If an earlier batch had gone unanswered for four of the path's shortest round trips, the next waited for that answer, or for 4 ms.
Answers never waited. With eight nodes it cut segments from 2.45 to 2.36 a request, and from 0.24 to 0.20 at 16 deep, and separate clusters on a busy machine made that look like 5% to 9%.
Switched inside one cluster on a quiet machine ([142](142-fewer-waits-at-the-owner.md)), it was not. Each cell is the median and range of three runs, in operations a CPU second over those of the present rule ([029](029-when-to-send.md)):

| | 8 nodes | 16 deep | 16 nodes | 16 deep |
|---|---|---|---|---|
| both rules | 0.99 (0.99–1.01) | 1.02 (1.01–1.04) | 1.00 (1.00–1.02) | 1.01 (1.00–1.02) |
| the new rule alone | 0.98 (0.97–1.00) | 1.01 (1.01–1.02) | 0.99 (0.98–1.00) | 1.01 (1.00–1.02) |
| both, gathering at any load for up to 3 ms | 0.99 (0.99–1.04) | 1.03 (1.02–1.04) | 1.03 (1.02–1.04) | 1.01 (1.00–1.01) |

One or two per cent does not pay for a hundred lines, and for a second wait in the path of every write. Even sending only once a millisecond, whatever the load, left 2.19 segments.

## The budget

| share of the servers' CPU time | 8 nodes | 16 deep | 16 nodes | 16 deep |
|---|---|---|---|---|
| kernel: sending, which on loopback includes the receiver's half of TCP | 47% | 27% | 44% | 23% |
| kernel: receiving | 9% | 6% | 8% | 6% |
| kernel: waiting and switching | 6% | 4% | 11% | 5% |
| kernel: growing and shrinking memory, and the rest | 5% | 4% | 5% | 4% |
| clients: parsing, keys, transactions and replies | 17% | 36% | 16% | 36% |
| peers' messages: parities' work, and acknowledgements at owners | 6% | 14% | 6% | 15% |
| encoding and framing | 2% | 4% | 1% | 4% |
| the loop, its clocks, and the rest of a turn | 8% | 5% | 9% | 6% |

These are profiles on four cores of a busy machine, with 1.6 GB. Encrypted links add 5% unpipelined, and 8% at 16 deep.
A parity's largest item is waiting for the lines under a delta, which is 2% to 3% at 16 deep. Nothing else outside the kernel and the clients is much over 1%.
