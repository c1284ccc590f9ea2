# 016 Torturing real processes

Subject: testing. State: current.

Inject faults into real processes through proxies, without root.

**Problem.** The simulator runs neither the event loop, nor the kernel's sockets, nor etcd. A harness for
those must run for an hour in bounded memory, break single links without root, and fail when the store is wrong.

**Breaking links.** Firewall rules and namespaces need root, and tests run side by side. A proxy for each pair
would need a flag in the node for each peer's address. Chosen: one proxy on each advertised port, which asks
the kernel which process is calling. Reading `/proc/net/tcp` for that took 16 ms a connection on an idle machine,
so it asks for the one socket by netlink. Nodes take a refused port as proof of death, so a proxy listens exactly
while its process lives; a cut holds bytes back, as TCP does, and a reset loses them.

**The checker** is `porcupine-rs`. Its cache compares whole states, not hashes, and it agrees with trying every order
on 5,000 random histories, which is a test. Its cost is in writes of unknown outcome, which may take effect at any
later time. One counter, with 400 answers after some such writes:

| writes of unknown outcome | 0 | 4 | 7 | 10 | 13 |
|---|---|---|---|---|---|
| time, on a busy machine | 1 ms | 8 ms | 120 ms | 0.9 s | 19 s |
| peak memory | 4 MB | 6 MB | 25 MB | 180 MB | 1.4 GB |

Two clients that give up after 400 ms would leave about 18 on one key in a 5 s pause. So a key retires at 4 of them, or at 400
requests. It rests for 6 s, is read again, checked and forgotten.

**Expiry** is no special case in the model. Each write that sets a time adds one more operation, "expire", whose
interval is that write's own, moved by the lifetime and widened by the clocks' error.

**The clients.** Clients that share all keys soon all wait on the one frozen node, and the load stops just when
it matters. So four clients keep to one key at a time. Two give up quickly and reach the new owner. One leaves its
write waiting for the old owner to wake. One goes on sending reads to the old owner, because a read that was sent
before the pause may rightly be old: only one sent after the new owner's first write can show a stale answer.

**Does it catch anything?** Redis Cluster 7.0 with a replica for each master passed when left alone, and failed
its first 5 s pause, on three keys. Of the planted bugs, at 3,000 requests a second:

| rule dropped | found after | by |
|---|---|---|
| ack-all | 2 s | a parity's own assertion, at the cut |
| fence | 2 s | a parity's own assertion, of a gap in a stream |
| cut | 5 s | a panic in the keyspace |
| read-waits | 11 s | Porcupine |
| read-confirmed | 15 s | Porcupine |

**Wrong guess.** That a cluster with no spare node refuses every write. It refuses those of a stand-in's lane, and
of a stripe that lacks a parity; the other lanes of a stripe with a stand-in still have all their parities.

**What failed.** Some episodes slow repair to 2 MiB/s, so that the load meets unfinished lanes. At first the rate was
restored only once every probe had written. Two runs then reported stalls of their own making: a stand-in takes no
writes until a planned move replaces it, and moves go at the rate of repair. Slowed repair is a fault, and is now
healed with the others, once every probe has been read: no read may wait for repair.

**The long runs**, on twelve nodes at 4+2. Both passed, with no lost write, wrong answer or stall.

| commit | command | faults | requests answered | keys checked |
|---|---|---|---|---|
| `3a66706` | `torture --duration 1h --seed 2027` | 3,284 | 25.1M | 71,013 |
| `e5731b2` | `torture --duration 10m --seed 2028` | 543 | 4.2M | 11,784 |

100,000 simulator seeds also pass at `e5731b2`, with 93M answers checked.
