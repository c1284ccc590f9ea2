# 129 The first second of a failover

Subject: rebuilding. State: replaced by 139.

Four changes to cold keys were tried, and none was kept.

> **Replaced by [139](139-what-a-cold-key-fetches.md),** which kept two of them once background pages no longer hid their gain.

**Problem.** The heirs serve within 30 ms of a replacement, but the requests that have piled up take another half second. On separate machines a cold key took up to four
decodes in a row, each of 30 KB, behind the index's pages and the rebuild's. Four changes together took the longest wait there from 0.95–1.23 s to 0.61–0.81 s, in four runs each.
They were not timed apart.

| change | what it did | verdict |
|---|---|---|
| Start no rebuild for 0.7 s after a failover | Alone it gave 0.88 and 1.18 s. | Refused. It buys latency with the time to protection, and takes two more timers. |
| Repeat a dry run only for the requests that lacked a page | Dry runs took 0.5 to 0.9 CPU seconds on 18 nodes, rather than 1.5. | Not kept. It needs a queue in each connection, and the wait is for links. |
| Let a write take no hole that has yet to be decoded | Never measured alone. | Not kept. A full lane would answer `OOM` where it now waits, and the hole is decoded all the same. |
| Read ahead two pages rather than four, and none for the index | Clients' pages fell from 0.79 GB to 0.52 GB. | Not kept. A value of over 2 KB takes a second decode more often. |

The last three were applied to `c7df88e`, and run beside it behind thin links through a pause of 5 s. The longest waits of the two builds overlapped, and so did read p99 in the two seconds after the pause began.
That was only two runs each, on a busy machine, so a gain of a fifth could have been missed. It is no ground for more code.

**The goal of 0.8 s is missed** ([102](102-the-stores-own-traffic.md) has the figures). The likeliest remedy is one budget of background bytes for each host, since windows are for each link and their sum queues at the card.
