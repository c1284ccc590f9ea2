# No host is blamed for the store's own traffic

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
