# 881 A window below one span

Subject: rebuilding. State: current.

A node whose window is under one span rests between spans, which cuts read p99 in a rebuild on full links to about a third, with no later protection.

## The problem

On full links read p99 was 22 to 40 ms throughout a rebuild, against about 1 ms in calm. [The window](136-one-window-steered-by-delay.md) could not go below one span, and all heirs' spans wait at the fullest link.
The target then rose, since the delay seemed to be of others' making, and stayed up, since the window steers the delay to the target. [133](133-real-size-and-240-machines.md) saw the same on real machines.

## The options

Each row is a silent host in the pod of [880](880-roll-calls.md). The floor is k times the lost bytes over the survivors' links. Rows with a range are from the machine of 32 cores, and the others are single runs on a busy shared one.

|option|read p99|time to protection, over the floor|
|---|---|---|
|0.1.0|24 to 40 ms|2.15 to 2.63|
|A prototype: a rate of its own, cut at a queue of 4 ms|4.6 to 6.7 ms|2.7 to 3.6|
|Rests between spans of 8 pages, with the old target of 3 to 11 ms|15.6 ms|1.92|
|The same, with twice the shortest wait and 1 ms as the target|7.6 ms|1.93|
|The same, with spans of 16, judged by the least of 2 pings and not 6|8.4 ms|3.28|
|Spans of 8, twice the calm mean and 0.9 ms|10.4 to 11.5 ms|2.43 to 2.45|
|Spans of 8, the calm mean once|8.3 to 10.7 ms|2.25 to 2.82|
|**Spans of 16, twice the calm mean** (one run, on the machine of 32 cores)|8.1 ms|2.0|

A window with rests is a rate, as in Swift: its size over the time that a span takes. It slows down at once when a queue forms, with no round of control, and above one span it is the old window, whose behaviour on fast links is known.
The target ignores the calm deviation, but not the mean: a source with long turns would otherwise starve the repair.

Three smaller changes came with it, and were not measured apart. The slow scrub asks for an eighth of a span while its pod rebuilds, since a full one is 18 ms of such a link. A source whose own clients need room sends an eighth as much.
And a stripe with no slack bears three times the target, where it bore eight.

## What it costs

**Where nodes share too few cores, their waits for a core look like a queue.** With no limit on the links, twenty nodes on four cores were protected after 4.4 to 4.9 s by 0.1.0, with a p99 of 16 to 28 ms. Spans of 8 took 4.3 to 7.1 s, and on the busy machine 9.2 s against 3.8.
A small span takes as many messages as a large one: 40 to 64 CPU seconds a GiB, against 25 to 33. Spans of 16 took 4.8 to 5.5 s, with a p99 of 8 to 12 ms, and that is why they were chosen.
The cure would be to grow the span for as long as its time does not grow with its size. That was not built.

With two hosts lost, a tolerance of two and not three lost 371 to 510 ms of pod time and not 601 to 1,062, and was protected as soon. But such a repair would then yield to a delay of 8 ms that others cause, which a test forbids.

## Wrong guesses

- **That a window at its floor is the only sign of a delay of others' making.** A steady delay just at the target holds the window small for ever, and never at the floor. The simulator's test of a fill beside a stream of deltas showed that. A small window now also counts as starved after 0.8 s in which the delay never fell clearly under the target.
- **That 0.4 s would do for that.** A node that joined others on a full link then raised its own target, starved them, and set off a race. On a link with a perfectly steady queue and many small windows, that can still raise the target until each has about 12 pages in flight.
- That the rebuild's own pings were enough to find a late source for clients' decodes. A rebuild that rests sends few, so sources are now also timed once a tick.

## Not done

The busiest link carried about 1.2 times the mean, in and out. A parity still fills only from the data lanes, and two lost lanes of a stripe are still read twice.
A model of 24 hosts of four gives the busiest link over the floor as 1.73 today, 1.58 if a parity fills from any k holders, and for two deaths 1.03 with one read, against 1.27.
A fill from snapshots must also decode the lane that it leaves out and check its checksum. Snapshots are not verified at their source, and a parity's pages cannot be checked by themselves, so a flipped bit would otherwise spread.
