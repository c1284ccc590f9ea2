# 021 What separate machines showed that loopback had not

Subject: machines. State: replaced in part by 038, 052.

12 machines, and what loopback had hidden.

> **Replaced in part by [038](038-more-than-one-pod.md) and [052](052-240-machines-and-large-nodes.md):** the scale reached.

**Problem.** Every figure so far came from one machine, where a round trip takes microseconds and nodes are small. The plan
was 12, 48 and 240 machines. We got 12 servers, and every request for more was turned down. `docs/scale.md` has the figures.

**What to do about the larger sizes.**

| option | verdict |
|---|---|
| Put 4 and 20 nodes on each machine, and compare throughput a machine | Tried, and no stand-in. Pods are counted in hosts, so each node's peers grow from 11 to 44 and 220, where 240 machines would give it 23. Throughput fell to 57% at four a machine, and at twenty the load never finished. |
| **Use those layouts only to check histories, and leave the scaling goal unmeasured** | Chosen. |

**Keeping sizes comparable.** With the same `--connections` on each load machine, a server's connections would grow with the
cluster, and flatter the larger one. So each server machine has 240 client connections in every throughput run.

**Wrong guesses.**

- That a crash is always noticed at once, by its refused port. A killed process of 2.6 GiB refused connections only after 0.4 to
  0.7 s, presumably because the kernel frees its memory before it closes its sockets.
  For a node of real size, the detector's path for silence is the one that counts.
- That the outage is the takeover. Takeover took under a second, and requests waited 5.8 s: a connection's requests run in order,
  so each cold key's round trips were paid by all behind it. Sending for a pipeline's pages together (`0191f81`) brought reads
  to 1.4 s. Writes only went from 4.7 to 4.0 s, and we have not found out why.
- That a rebuild would be over in 55 s, since it took 18 s when idle. Under load it takes 60. A rehearsal cut a rack's power on
  a timer, and so made a third failure; the lost slots were refused, as promised. Later runs wait for `protected`.
- That the rate limit paces a rebuild. On this network a survivor averaged 52 to 79 MiB/s when idle and 24 MiB/s under load, against
  a limit of 300. The machines' CPU and the 128 KB window to each peer are both suspects; we did not tell them apart.

**Many small lanes** cost 0.07x of memory and a quarter of the pipelined throughput, at 1,820 lanes a node against 87. So the
default stays at 64 data lanes a node, which did grow eightfold and stay even.

**Left open.** In one pod of 240 nodes, the controller stalled for up to a second at a time while it moved lanes, and overload
set off a cascade of evictions. Neither was profiled. (`038` has the later runs, on 48 and 96 machines.)
