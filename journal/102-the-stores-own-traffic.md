# 102 No host is blamed for the store's own traffic

Subject: failures. State: current.

Nobody is named as slow during a transfer; a long fill rests so that a suspect can be judged.

**Problem.** A rebuild or a fill goes as fast as the links allow, so it fills some of them, and the hosts behind those answer late. On 10 and 19 virtual machines with 16 GiB each, healthy hosts were put on probation
in three of five rebuilds, for answers of 27 to 46 ms. A new host was put on probation by its own fill every time, which cancelled the fill. The same queues counted as hiccups, so a silence soon after a failover took up to 1 s to find.

| option | verdict |
|---|---|
| Tell a queue from a slow link by its numbers | A transfer's window bounds its queue, but by Little's law that is as true behind a slow link. Only a quiet moment tells them apart. |
| Pause a suspect's background traffic, and name it if it stays slow | Every node that sends to it must stop at once, which needs a new message. It would also hold up rebuilds, and so spend protection on a diagnosis. |
| Name nobody while the pod has a transfer | A join takes minutes, and a host that is truly slow would slow the pod's writes for all that time. |
| **The same, but a suspect of 20 s makes the pod rest from moves for balance** | Chosen. The rest is the one that congestion already causes. Moves under way end, and 2.3 s later the suspect is named or cleared. |

These were reasoned, and only the last was built. A transfer is any unfinished lane of the map, or a full scrub. While one lasts, waits too short to be stalls are left out of the pod's hiccups. Stalls still count: a rebuild that congests a pod must not
cause another ([030](030-overload-without-a-cascade.md)).

**The price.** A host that turns slow during a rebuild, a drain or a scrub is named only when that ends. Its lanes in the stripes being rebuilt could not have moved sooner anyway. A fill that does keep a host slow rests for about 3 s in every 25.

**Wrong guess.** That a node's reports would have lapsed 2 s after a transfer. It judged a peer on the last 20 ticks in which it had asked something, which for a peer that it seldom asks can reach back half a minute.
It now forgets any lateness after 2 s.

## A benchmark with thin links

On one machine none of this showed, since loopback never queues. Size is not the cause, though: the cause is traffic against a host's link. `cargo xtask measure thin` gives each of ten servers a network namespace and a twentieth of a real link,
and offers a twentieth of Kestrel's load. A prototype of it gave a longest wait of 1.16 s after a pause, where the real machines gave 1.1 to 1.5 s. It needs no privilege.

Three runs of each, alternately, on an otherwise idle machine of 32 cores. The experiments of one build ran side by side. a623870 also has [layers](093-layers.md). No answer was wrong.

| | 75b45f2 | a623870 | goal |
|---|---|---|---|
| healthy hosts replaced or put on probation | the new host, in 3 of 3 fills; nobody in the other 9 runs | **nobody, in 15 runs** | none |
| a tenth host has its share after | not within 300 s, in one run elsewhere | 40 to 42 s | |
| longest wait after `kill -9` | 0.25 to 0.26 s | 0.08 to 0.09 s | 0.3 s |
| after a pause of 5 s | 1.2 to 1.5 s | 1.2 to 1.4 s | 0.8 s: missed |
| the same, while a host fills | 1.4 to 1.8 s | 1.4 to 1.7 s | 0.8 s: missed |
| after a silent death | 1.2 to 1.5 s | 1.2 to 1.7 s | 0.8 s: missed |
| read p99 over calm after that death: the first ten seconds | 33x to 52x | 50x to 63x | 6x: missed |
| the rest of the rebuild | 13x to 18x | 15x | 2.5x: missed |
| protected again, over the links' floor | 1.8x to 2.2x | 2.1x to 2.2x | 2x: missed |

Half a second of each wait after silence is detection. The ratios of p99 are higher than the 19x and 4.6x of the real machines, whose calm p99 was 16 to 25 ms. Compare waits between the two, and not ratios.
