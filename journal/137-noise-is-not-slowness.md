# 137 Noise is not slowness

Subject: failures. State: current.

A short wait that other hosts have too names nobody. What one slow host costs the others.

**Problem.** On ten noisy virtual machines, healthy nodes were put on probation twice ([096](096-layers-on-ten-machines.md)). One answered in 37 ms, where the calm read p99 was 35 to 55 ms. The other was in the run with a death.

We imitated the hypervisor on one machine. Nine nodes were each stopped at random for 8 ms in every 68, on average, and the tenth for 14 ms in every 26. Calm read p99 was 31 ms.
The tenth was put on probation twice in a minute, for answers of 28 and 32 ms. The pod's widespread hiccups were 35 to 56 ms all that time. There were two causes:

- A suspect that lasted 20 s was named whatever its delay. On uneven machines some node is always three times as slow as the median.
- While a pod had a transfer, its short waits were not recorded ([102](102-the-stores-own-traffic.md)). So at the very moment that suspects were judged again, the pod seemed to have no hiccups, and any suspect was named at once.
  This one was found by reading, and is shown by a script.

| option | verdict |
|---|---|
| Raise the least late wait from 15 ms | A host that adds 40 ms to a pod of 1 ms would never be named. |
| Make every mild suspect wait 20 s ([057](057-slow-nodes-on-separate-machines.md)) | These had waited. |
| Ignore a delay under half of the widespread hiccups | The delays were 0.5 to 1.3 times those. |
| Ignore any delay under the widespread hiccups | Built. A node that answers in 100 ms is then never named in a saturated pod, which a script requires. |
| **Ignore a delay under the widespread hiccups, if it is also under 0.1 s** | Chosen. That is the length under which a hiccup already foretells nothing. |

Waits under 0.1 s are now recorded during transfers too, since they lengthen no timeout.

**The price.** On noisy machines a host that adds less than the noise keeps its lanes. It cannot double the others' p99. Where the waits of a healthy host pass 0.1 s for 20 s, it is still named.

In three more runs of a minute with the same noise, each with a death and its rebuild, nobody was named.

## What one slow host costs the others

`cargo xtask measure thin/slow` lets one host of ten run for 20 ms in every 100. It times the writes to the other hosts' keys from 3 s on, until that host holds no lane. Three alternate runs, on a machine that was shared with builds:

| | cdd1945f | with [one window](136-one-window-steered-by-delay.md) and this rule | goal |
|---|---|---|---|
| on probation after | 1.0, 1.6, 1.3 s | 1.1, 1.2, 1.1 s | |
| the others' write p99 over calm | 6.9x, 5.9x, 5.2x | 1.8x, 1.4x, 1.5x | 2x |
| it holds no lane after | 27, 29, 28 s | 30, 31, 30 s | |

What was left after probation was the queue of the repair itself. The goal holds for the whole time, but not for each second: in one run, seconds 3 to 11 had 1.7x to 3.9x, while the parities were filled.
A host with delayed links was not tried, since the kernel had no `netem`.
