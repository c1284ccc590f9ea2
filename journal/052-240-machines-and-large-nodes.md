# 052 240 machines, and nodes of a real size

Subject: machines. State: current.

Kestrel's whole load on 240 machines, with living nodes replaced, and slow rebuilds at 20 GiB.

**Problem.** Two things that Kestrel needs were only extrapolated ([038](038-more-than-one-pod.md)): its whole load on 240 machines, and nodes with tens of
gigabytes each.

**Method.** `bcef162`, on separate virtual machines joined by tunnels, with a round trip of 2 ms when idle. The load was Kestrel's 21,667 requests a second
a node. Each machine ran its own `bench` beside its node, unlike the earlier runs. There was **one run of each**, and their raw records are not in the
repository. [records/scale.md](records/scale.md#kestrels-whole-load-on-240-machines) has the set-ups and the tables.

**What held.** 240 machines served 3.99M reads and 1.19M writes a second for 130 s, through a kill and a silent host, in 1.38x memory. None of the 673M
answers was wrong. Eight nodes of 20 GiB each answered everything right through a kill and a pause.

**What did not.**

| seen | what it shows |
|---|---|
| At 240, living nodes were evicted four times in 130 s. Each was back within 3 s, and each was rebuilt in full. One such eviction met the kill in a pod, and left 32 stripes with no slack. | At this size, false evictions are routine, and each spends real redundancy. None had been seen on 12, 48 or 96 machines. |
| 129,390 requests went unanswered, and `bench`'s read p99 rose from 0.7 s to 3.5 s before any fault. | The probable cause is its one connection of 128 requests to each node, queued behind a hot key. That was not shown. |
| With 20 GiB a node, a rebuild took 180 s. After a pause of 5 s, the next was at 91% after 380 s, while the woken node had dropped its 22 GiB and stood empty. | A short pause costs as much as a death. |
| 100 ms of delay at one node raised the whole cluster's p99 about tenfold, while `status` said `protected` and the log said nothing. | A slow node is not detected at all. |

On one machine, a rebuild takes 6.6 CPU seconds for each GiB, half of that in the kernel. With 3.9 GiB a node under load it took 15.7 s, and read p99 was 4
to 14 times the calm figure.

**Wrong guess.** That treating every failure as a death was simple and cheap enough. It is right for a dead machine. But most failures are a bug, a pause, a
slow host or an upgrade. At `bcef162` each of those costs a whole rebuild, and several together cost the data.

## Shared memory, measured for lanes that outlive their process

With 4 GiB, on a tmpfs against private memory:

| | shared | private |
|---|---|---|
| filling it | 0.48 s a GiB | 0.37 s a GiB |
| random access | alike | |
| after a restart, a page's first touch | 3 µs | |
| after a restart, mapping it all | 55 to 75 ms a GiB | |

Shared memory gets huge pages only if its tmpfs is mounted for them.

## What follows: reasoned, not measured

- Reads should not depend on the controllers. That became [045](045-leases-from-the-stripe.md).
- A holder that comes back should need only what has changed. At Kestrel's load that is about 6 MB of data for each second away, and twice that for its
  parities. Owners could mark the pages written since, as md and DRBD do, or keep the deltas, as Ceph does. Marks suit a data lane. For a parity, each changed
  page would have to be folded again from all k lanes, so replaying deltas is far cheaper after a short absence.
- Once coming back is cheap, so is a false eviction, and the detector can act on slowness too. It must tell a slow host from a hot key, which would only
  move with its lane.
- A cold key takes three or four decodes in a row. The index is 1% of a lane, so rebuilding it first would leave one.
