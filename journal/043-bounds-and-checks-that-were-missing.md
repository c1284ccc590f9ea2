# 043 Three things that went unnoticed

Subject: protocol. State: current.

Bound what is in flight, try the store with writes, and check every page on a schedule.

An attack from outside found a queue with no bound, a store that failed in silence, and flipped bits that were served for hours.

## Letters ahead of the map

**The problem.** A node set aside every letter that spoke of a later map, and acknowledged its frame at once. Every bound on a
sender counts unacknowledged bytes, so none of them applied. The queue was seen at 458 MiB, while `buffers` said 0.

| option | why not, or why |
|---|---|
| Stop reading the connection. | The answer to our request for the map is behind the unread letters, so it deadlocks. Not built. |
| Keep nothing, and have all of it sent again. | Being behind for a moment is common: 13,374 of 15,000 seeds meet it. Each time would cost a new connection, in the middle of a takeover. Not built. |
| Only withhold the acknowledgements. | This is the root: the sender's windows apply again. But they are the sender's, up to 32 MiB each, and a node has many peers. |
| **Withhold them, and skip frames past a bound.** | Chosen. |

What is not acknowledged is still at its sender, so the queue is only a cache, and the receiver may decline to add to it. It reads the
skipped frames for maps and requests for maps, which do no harm twice. Once it has caught up it hangs up, and the next connection resends
from the first unacknowledged frame, as after any break. That needed no new message and no second path to exactly-once delivery.

A node that stays behind now looks stalled to its peers after 250 ms. That is true of it: it is holding up their writes.

The simulator's bound is 1 KiB. Of 15,000 seeds, 5,378 skipped frames, 232,930 in all, and none failed.

## A store that can only be read

A healthy cluster writes nothing, so only a write that is made for the purpose can tell. Counting failed swaps would tell only once a
failover had already failed, and the reads between them hid even that.

- **A file.** The trial writes a copy of the map beside it, through the same function. Rewriting the map itself would have put a sync
  in the way of a failover's swap.
- **etcd.** A real put every 2 s would add 43,200 revisions a day, and the history is compacted only when a snapshot is replaced. So the
  trial would itself fill the quota. etcd refuses a transaction that *has* a put in it while the `NOSPACE` alarm is up, whichever branch
  would run. The trial is such a transaction, with a condition that never holds.

`/readyz` stays 200, or an orchestrator would take away the very controller that can say what is wrong.

## Checking every page

The scrub checks 64 KiB every 200 ms, across the network, which is 187 MiB in ten minutes. In a lane of 300 MiB with a flip in each MiB,
it found 176 of 299 in that time. With the local check all are found.

The check is not one of the chores, which take a share of the time and so promise nothing under load. Its speed follows from the lanes'
size, and each turn does what has fallen due. A pass takes four minutes, because lanes come, grow and change places in the order, so that two
checks of a page can be two passes apart.

`cargo test -p stripewell-hostile cost_of -- --ignored --nocapture`, with a lane of 2 GiB, in the tests' profile on a loaded Xeon:

| ten minutes | checked | CPU of all four nodes |
|---|---|---|
| with the check | 5,120 MiB | 1.88, 1.70 and 1.48 s |
| without | 0 | 0.23 and 0.23 s |

That is 72 µs for a step of 256 pages, wake-up included, and 0.25% of a core. **By extrapolation, 32 GiB of data lanes cost 3.9% of a core**,
in one such step every 1.8 ms. A node of 32 GiB at 6+2 has under 24 GiB of them, which is 2.9%. No other step size was tried.
