# 035 Windows that follow the path, and who goes first

Subject: rebuilding. State: replaced in part by 136.

Size a rebuild's windows by what the path delivers, and repair stripes with no slack first.

> **Replaced in part by [136](136-one-window-steered-by-delay.md):** the windows, and the lower rate of a busy node.

**Problem.** On separate machines a survivor rebuilt at 24 to 79 MiB/s, against a limit of 300 (`021`). A relay that delayed the peer ports
told the suspects apart: the time grew with the round trip and the CPU did not, so it was the windows. Those were 128 KiB for a link, two
decodes for a lane and eight for a node. Twelve nodes of 0.5 GB raw, with no other load, one run each:

| round trip | loopback | 2.6 ms | 10 ms |
|---|---|---|---|
| seconds to full protection, with fixed windows | 1.8 | 4.2 | 13.8 |
| with windows that follow the path | 1.5 | 1.6 | 1.6 |

**Decision.** A larger fixed window would put a longer queue ahead of every write on a slow link. So a window is the old one, plus what has
lately been arriving in one round trip. It grows until the path is full, and the queue stays what it was.

**Wrong guess.** That the round trip to go by is the shortest ever seen. On the separate machines, the clients' load alone took it from 2.6 ms
to 12-35 ms, and the rebuild stayed at 53 s. It is now the mean while no repair is under way, and may only fall during one. On a relay
that swings between 1 and 24 ms, under load, that took a rebuild from 10.7 s to 2.8 s.

## No slack

A stripe that has lost two lanes has slack again as soon as one is whole. Both heirs used to sweep at once, each from two residuals, while
stripes with slack took whatever bandwidth was left. Now the elder heir goes alone, other repairs wait, and absent pages are no longer sent as
zeros. After a second death on eight nodes at 4+2, the time with no slack fell from 5.8 s to 3.3 s, which is about what the rate limit allows.
Full protection comes later than it did, after 11.6 s against 9.7, because of the easing off below.

## Read p99

A rebuild at 300 MiB/s takes about half a core, and nodes at Kestrel's load did not have that to spare here. The machine was noisy, so these are all
the runs with the new allocator, after a kill or a freeze, whose calm p99 was under 1.3 ms. In the first row, reads could not yet look back (`034`).

| on a node that its clients keep busy | p99 in the rebuild over calm | seconds to full protection |
|---|---|---|
| the whole limit | 2.5, 3.6, 65 | 3.1-3.5 |
| **half** | 1.4, 1.9, 2.3 | 6.2-6.5 |
| a third | 1.3, 1.5, 2.3, 3.6 | 8.2-9.2 |

Half was chosen, since a third was no surer. A node with time to spare, and any stripe with no slack, has the whole limit. Smaller turns and
shorter queues at the whole limit made no difference that showed.

## The width of a pod

| nodes of 0.5 GB raw, on ten cores, one run each | 7 | 12 | 24 | 48 |
|---|---|---|---|---|
| seconds to full protection | 1.80 | 1.06 | 0.68 | 0.85 |
| seconds of CPU, in all survivors | 4.7 | 5.2 | 4.6 | 6.6 |

At 7 and 12 the rate limit decides: about 3 GB must be sent, by 6 or by 11 survivors. They used to differ little because the wait for the
ports (`033`) and the fixed windows did not shrink with the pod. From 24 on, one machine's cores decide, since the work is the same at any
width. At 48, a fifth of the CPU went to the kernel's readying of fresh pages, against a fiftieth at 12: presumably this virtual machine had never
touched that memory before. Separate machines would share neither limit.
