# 083 Timeouts that follow the pod

Subject: failures. State: replaced in part by 100, 101.

The wait for a silent node follows the pod's recent hiccups.

> **Replaced in part by [101](101-one-estimate-of-trouble.md):** one estimate of the pod's trouble now sets the wait for silence.

> **Replaced in part by [100](100-the-plain-policy.md):** no node is replaced for under half a second of silence.

**Problem.** One timeout was wrong in both directions. On a quiet network a frozen node kept its keys out for 0.71 s, half a second of which was the wait. On 240 crowded machines, four living nodes
were evicted in two minutes ([052](052-240-machines-and-large-nodes.md)). The detector did adapt, but only to heartbeats over 0.3 s late in the last 5 s ([011](011-the-detector.md)) and to links that stalled
for 0.25 s ([030](030-overload-without-a-cascade.md)). Shorter hiccups, which are far more common and foretell the long ones, taught it nothing.

| option | verdict |
|---|---|
| Heartbeats every 25 ms, and every timeout a quarter as long | Four times the idle cost, and wrong four times as soon wherever processes stall. |
| Phi accrual, on each node's own heartbeats | A node's first long stall is the one that matters, and only its neighbours can foretell it. |
| A quantile of all the pod's waits | One bad host would put off the eviction of every other. |
| **Two fading peaks for each pod** | Chosen: the longest hiccup shortens the wait, and what three unrelated links reach together lengthens it. |

These were reasoned, and only the last was built. No new message is sent. Under load, peers are already waiting for a frozen node's grants ([082](082-slow-nodes.md)), and they now say so after 125 ms.

A stall of half a second or more is not remembered. It was a failure, and would otherwise make the next real failure wait.

## Fewer needless evictions

24 real nodes at 6+2 on one loaded machine, with the commit before this work running beside them at the same time. One run each, of 140 to 180 s.

| what went wrong | write p99 | evictions before | after |
|---|---|---|---|
| A loopback of 100 Mbit/s, with bursts of load, that dropped 3% to 4% of packets | 0.8 s | 0 | 0 |
| Nodes at `nice` 12, and at 17, under a load average over 100 | 0.3 s, and 1.0 to 1.3 s | 0 | 0 |
| Four times a second, a random node stopped for a Pareto time (from 30 ms, shape 1.3, at most 2 s). 13 stops were over 0.5 s. | 0.3 s | **13** | **4** |

**Wrong guess.** That a narrow link would reproduce the evictions of the 240. It does not: the pod is found congested, and that guard already holds. What slips past it is whole nodes that stall now and then, as under a busy
hypervisor, and the third row is a model of that. Whether the 240 had that cause was not shown, and they were not run again.

**The price.** After widespread hiccups a real freeze is waited for up to 3 s, and that fades over about a minute. In a calm pod, a first stall of 0.15 s costs a catching up, where half a second was free before.
A pod with no spare host, or one parity, is spared that.
