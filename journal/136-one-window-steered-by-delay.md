# 136 One window of background pages, steered by delay

Subject: rebuilding. State: current.

The node that asks for pages paces them by the delay of its pings, so nodes share a link with no message.

**Problem.** Each link had its own window of background pages ([035](035-windows-that-follow-the-path.md)), so their sum queued at the host's card, ahead of every cold read. The index walk added 512 decodes at once, in the very
millisecond of a failover's backlog. On ten machines read p99 was 13 times calm in the first ten seconds ([096](096-layers-on-ten-machines.md)). We wanted one budget for a host, in and out, with no new message among its nodes.

| option | verdict |
|---|---|
| A fixed 1 MiB a node | An earlier prototype. It took read p99 from 95-306 ms to 50-85 ms, and cost 30% to 65% of the rate. |
| A budget that a host's nodes divide | Needs coordination, and the link's speed. Not built. |
| LEDBAT on each link, at the sender | A link's least window is one message of 64 KiB, so eighteen links still queue a megabyte. Not built. |
| The old rule in pages: a small queue, plus what arrives in a round trip | A span's time is that of the slowest of k sources, so on noisy machines the window would stay at its least. Not built. |
| **One window at the node that asks, steered by the delay of pings** | Chosen. |

Every background page is asked for. So the node that asks can bound both its own link and its sources', and a ping that goes with the requests sees all four queues and both event loops. Nodes that share a link see the same queue.
Spans shrink with the window, since all k replies for a span arrive at once: a full one is 18 ms of a thin link.

**What it replaced.** The window of each link and the timing of frames, the window of decodes, the halving of the rate on a busy node, and the count of lanes in a scrub. The index walk now shares it too.
It is **not less code**: about 150 lines more, most of them to keep a repair from starving. The operator's rate limit stays, as does a bound on the memory of pages in links. Page checks send nothing, and keep their promised pace.
Checkpoints go to the backup's store and restores are ordinary writes, so neither is under the window. Nor is the slow scrub, which asks for one span in 200 ms.

## Results

`cargo xtask measure thin`, three alternate runs of each. The machine was shared with builds, at a load of 55 to 105 on 32 cores. The links are the limit in this benchmark, so we trust the differences, but not the last digit.
The later build also has the smaller cold keys of [139](139-what-a-cold-key-fetches.md). Without those, the first two prototypes had longest waits of 0.81 and 0.70 s, and 1.8x and 1.3x in the rest of the rebuild. No answer was wrong, and no healthy host was named.

| | cdd1945f | with the window | goal |
|---|---|---|---|
| a silent death: longest wait | 1.23, 1.38, 1.43 s | 0.69, 0.64, 0.74 s | 0.8 s |
| read p99 over calm, first ten seconds | 44x, 42x, 42x | 4.5x, 4.4x, 20x | 6x: missed once |
| the rest of the rebuild | 11x, 11x, 9.9x | 2.7x, 2.2x, 2.0x | 2.5x: missed once |
| protected again, over the links' floor | 2.02x, 2.02x, 2.18x | 1.96x, 1.94x, 1.93x | 2x |
| a pause of 5 s: longest wait | 1.26, 1.25, 1.36 s | 0.66, 0.75, 0.72 s | 0.8 s |
| read p99 over calm, first ten seconds | 38x, 46x, 44x | 9.7x, 14x, 17x | 6x: **missed** |
| a tenth host joins: read p99 over calm | 3.7x, 3.6x, 5.0x | 1.0x each time | |
| it has its share after | 35, 36, 35 s | 37, 38, 37 s | |

The requests that wait out the half second of detection are nearly a hundredth of ten seconds' worth, so that p99 jumps with a tenth of a second more.
Calm p99 is 10 to 12 ms here, and 0.2 ms with links of 20 Gbit/s. That is probably the slow scrub's full spans, and it flatters every ratio.

## Noise, and not starving

To imitate stolen cores, links were 1 Gbit/s, and each node was stopped at random for a quarter of its time, 4 ms at once (one for 44%). Seconds until protected, one run each unless there are more figures:

| the target, and the delay that is held to it | noise from before the death | noise that begins with it |
|---|---|---|
| (the old windows) | 3.1; and beside the last row 3.6, 4.5, 4.7 | 4.3, 4.8 |
| twice the calm mean; the least of 3 pings | 7.4 | 8.0 |
| twice the calm mean and deviation; the least of 3 | 5.8 | |
| the same; the least of 8 | 3.7 | 6.2 |
| **the same; the least of 6** | 4.7, 5.1, 5.2 | 5.5, 6.7 |

With 8 or 12 pings the window lagged, and p99 in the rest of a thin rebuild was 2.6x and 2.8x.

**The price.** Under such noise a rebuild of four seconds takes 0.5 to 2 s longer. About a second of that is the climb from the floor, which a long rebuild pays only once. What the window does to p99 on fast links, where the CPU is the limit, was not measured.

Four rules keep a repair going. The floor grows with the calm round trip. A target that holds the window at its floor doubles each second. A window that has been full for a whole tick grows a little. And a stripe with no slack bears eight times the delay.

**Seen, and not mended.** On 16 hosts with links of 30 Mbit/s, each filled by another flow, two deaths of about 20 MiB took 45 to 93 s to rebuild. The old windows took 55 and 91 s. The window was 150 to 300 pages, and mostly empty.
Links kept stalling, and a lane asks for nothing while one of its stripe's owners is stalled, which is the likely cause.

**Wrong guesses.**

- That a raised target could decay steadily. In a model with a lasting delay of others' making, the window then fell to its floor every 20 s, and used 63% of the link. The target now decays only while the delay is well under it.
- That a window need not grow while its requests wait for the rate limit. Its one span then sat at a busy source, and the node's other lanes stood still.
- That a link's room for pages could count all its unacknowledged bytes, as it always had. On 24 machines the deltas alone were over that, and a rebuild never ended. Only background bytes count now.

## Goals and results

`cargo xtask measure thin` at `ffe3a8f`: the median of three runs, and their range ([results/thin.md](results/thin.md)). The three ran at once, each on ten cores of an otherwise idle machine.
The goals were set for separate machines, which thin links only imitate.

| | goal | result | |
|---|---|---|---|
| longest wait after `kill -9` | 0.3 s | 0.08 s | met |
| after a pause | 0.8 s | 0.66 s (0.63–0.71) | met |
| after a silent death | 0.8 s | 0.65 s (0.64–0.66) | met |
| after a pause while a host fills | 0.8 s | 0.69 s (0.60–0.72) | met |
| read p99 over calm in the first ten seconds: a death | 6x | 4.2x (3.7–13.8) | **missed in one run** |
| a pause | 6x | 14.6x (11.7–15.6) | **missed** |
| a pause while a host fills | 6x | 22.5x (13.4–26.6) | **missed** |
| a fill alone | 6x | 1.0x | met |
| read p99 in the rest of a rebuild | 2.5x | 2.06x (1.97–2.54) | **missed in one run** |
| the others' write p99 with one slow host | 2x | 1.42x (1.29–1.50) | met |
| protected again, over the links' floor | 2x | 1.90x (1.84–2.26) | **missed in one run** |
| healthy hosts evicted or put on probation | none | none in 18 runs | met; ten calm minutes were not run |
| healed after a pause; after a restart | 1 s | 0.58 s (at worst 0.69); 0.12 s | met |
| [CPU a GiB](140-a-rebuild-beside-its-floor.md), over the floor | 1.5x | 3.0x (2.6–3.3) | **missed** |

No answer was wrong. Calm read p99 was 8 to 10 ms, and each ratio of latencies is over that.
