# 056 Large nodes on separate machines: coming back, and a death

Subject: machines. State: current.

At 20 GiB a node, a pause or a restart heals in seconds.

**Problem.** Catching up and state directories had been measured only on one machine, with 4 GiB a node ([059](059-the-price-of-a-state-directory.md)). The failure that they were built
for was a pause of 5 s at 20 GiB, which cost over six minutes ([052](052-240-machines-and-large-nodes.md)).

**Method.** `9d9e0f3`, on eight virtual machines of eight cores, at 4+2, with `--state-dir` and no TLS. They held 100M keys, and 19 to 20 GiB each. Each also ran a `bench`, which sent
21,667 requests a second in open loop. They are joined by tunnels, which run on their own cores and add a millisecond or more to a round trip: a calm read took 4 ms. There was **one run of
each** fault, in the order below, and the raw records are not in the repository. The tables are in [records/scale.md](records/scale.md#a-death-at-a-real-size).

## Coming back

Both goals for time are met with room to spare: protection was back 2.1 s after `kill -9`, and 1.0 s after the waking. Of the 2.1 s, the kernel took 1.5 s to end the old process.

**The 2% of a rebuild's traffic** is met by the replays, at 0.11% after the pause, and **missed in all**, at 2.5%. The rest is the rebuild that starts at once and is abandoned. On one machine it
was 16% to 24%, since there a whole rebuild takes under half a minute. So the figure says little about catching up: it is the pause's length over a rebuild's, and a quicker rebuild makes it worse.

| option | verdict |
|---|---|
| Start the rebuild a few seconds late, or slowly, if the node was only silent | It would meet the goal. But a host that has lost power is silent too, and would be protected later. |
| Keep what has been rebuilt | The returning holder has those pages already, so nothing is saved. |
| **Start at once, and publish both figures** | Chosen. Protection is never later than a rebuild would have made it. |

## A death

It was rebuilt in 141 s against 180, with a lower tail throughout. But the calm p99 was lower too, at 12 ms against 50, on machines that may simply have been better. So **as ratios, the
goals for latency are missed by more than before** in the first ten seconds: 46 times calm, where it was 28.

**Wrong guess.** That cold keys were the first seconds. With a cold key down to one round trip ([086](086-a-cold-key-in-one-round-trip.md)), the half-second steps show a queue instead:

| after the kill | reads answered, of 8,340 due | p50 | p99 |
|---|---|---|---|
| 0 to 0.5 s | 3,311 | 8 ms | 365 ms |
| to 1 s | 8,356 | 279 ms | 688 ms |
| to 1.5 s | 11,123 | 160 ms | 923 ms |
| to 2 s | 9,007 | 40 ms | 877 ms |
| to 3 s | 9,336 and 8,322 | 33 and 24 ms | 566 and 235 ms |
| to 3.5 s | 8,577 | 14 ms | 105 ms |

That is one of the eight `bench` processes. Three stripes in four had a lane on the dead node, and a write that waits for it holds up every later reply on its connection. So about 0.3 s of
all the load queues up. The event loops are then 80% to 99% busy, against about half when calm, and take two seconds to work it off. A profile of one heir had no function above 7%. Holding the rebuild
back for those seconds would drain the queue sooner, at the price of later protection. That was not tried.

The rebuild moved 82 GiB, at 120 MiB/s a survivor at first and under half of that at the end. That is far below the rate limit. An idle node that was being filled took in 220 to 420 MiB/s through its tunnel.

## What else it found

- **A bulk load put healthy nodes on probation**, four times in nine minutes, when every node was saturated and one answered in 42 to 99 ms. Twice the replay logs overflowed. The
  last time, nearly all of the node's lanes were rebuilt elsewhere, which took 221 s, and then moved back. None was put on probation at Kestrel's load.
- **A restarted node stays busier** for more than a minute: 0.84 of a core against 0.62 before. Presumably that is the checking of every restored page that a read touches.
