# 133 Failures at real size, and a run on 240 machines that collapsed

Subject: rebuilding. State: current.

Ten hosts of 16 GiB miss most goals, and the guide's layout is still unproven on 240.

**Problem.** [One window](136-one-window-steered-by-delay.md) and [smaller decodes](139-what-a-cold-key-fetches.md) were tuned behind thin links on one machine. And the layout that the guide gives Kestrel,
four nodes a server with three controllers on etcd, had never run on separate machines.

[studies/machines.py](studies/machines.py) drives such runs, and [results/machines/](results/machines) has each second of them, each machine's totals and the controllers' logs.
The machines are virtual, and joined by tunnels that take a core or more of each and 2 ms a round trip. Their speeds differ by up to five times, so each draw is another experiment. Every row is one run.

## Ten hosts of 16 GiB

`92175d6`, whose program is that of `ffe3a8f`. Each host had 8 cores and two nodes at 6+2, held 11.5 GiB raw, and took 21,667 Zipf requests a second from nine other machines.
Plain TCP moved 196 MiB/s a host (62 to 229), under half of what it did when the goals were set, and calm traffic took 45 of that. Calm read p99 was 15 ms.
Of 61 million answers none was wrong, none was missing, and all 112.5 million keys were read back at the end.

| | 75b45f2 | now | goal | |
|---|---|---|---|---|
| longest wait after `kill -9` | 0.85 s | 0.34 s | 0.3 s | **missed** |
| after a pause of 5 s | 1.1 to 1.5 s | 1.5 s | 0.8 s | **missed** |
| the same, while a host fills | 17 s | 1.1 s | 0.8 s | **missed** |
| after a silent death | 1.25 to 2.6 s | 1.2 s, and 1.5 s later on | 0.8 s | **missed** |
| read p99 over calm, in the first ten seconds of the pause | 22x to 25x | 28x | 6x | **missed** |
| the same, of the death | 19x | 24x | 6x | **missed** |
| in the rest of its rebuild | 4.6x | 17x, and 11x in the median second | 2.5x | **missed** |
| protected again, over the links' floor | 2.6x | 2.2x: 122 s over 55 | 2x | **missed** |
| living hosts put on probation | in three runs of five | two in nine minutes | none | **missed** |
| a kill or a planned restart healed | 1.2 s, 0.2 s | 0.07 s, 0.15 s | 1 s | met |
| a pause healed, from waking | 1 s | 1.1 s, 0.6 s | 1 s | met once |
| down for 5 s with a parity node, from the restart | | 5.9 s | 1 s | **missed**, [by choice](096-layers-on-ten-machines.md) |

Detection took 0.42 to 0.47 s of each silence, so the rest is the heirs' backlog. One probation came at the end of loading flat out. The other was of a host that lost a whole core to its hypervisor, for answers of 20 ms.
It began four seconds before the death and ended four after, so the death's figures include a few lanes that it moved.

**The wrong guess** was that thin links stand for these machines. Behind them the window holds the rest of a rebuild to twice calm. Here it did not, and we do not know why.
One difference is that a shaped link has a steady rate, while a tunnel is short of CPU in bursts, which the least of six pings does not see.
75b45f2 was not run on the same machines, so the table does not show whether the window helps or harms here.

## The rehearsals on 24

Each machine had 4 cores and ran four nodes, with 0.8 GiB in all, and its own `bench` at the same rate a host. Calm read p99 was 72 to 302 ms, by the draw. No answer was wrong in any of four runs.

| commit | what happened |
|---|---|
| `85acd9b` | **The rebuild never ended**: 220 of 455 lanes were left after 130 s. Background pages waited for a link to have nothing else in flight, which a busy link never has. [Mended](136-one-window-steered-by-delay.md), with a test. |
| `9f36df6` | All 24 hosts were restarted in 77 s under load, with waits of 0.5 to 1.6 s. A pause kept keys out for 7.5 s. A death took 2.7 s to find, kept some out for 19 s, and was not repaired in 35 s. |
| `a82c80b`, traced | A death was repaired in 31 s, with waits of up to 3.6 s. [Its decodes queued on two links](134-shares-of-the-room-for-pages.md). |
| that with larger shares, traced | A draw whose calm p99 was 302 ms. Neither of two deaths was repaired in the 30 s that each had, the second took 10 s to find, and 0.7% of requests went unanswered. |

Hiccups all over such a pod lengthen its timeout, and every failover made it count as congested. So these tunnels were at their limit before any fault. We went on to 240 all the same, which was a mistake.

## 240 machines

`ffe3a8f`, with machines like those 24. **The run failed, and shows nothing about failures at that size.**

- 960 nodes formed ten pods, on three controllers and etcd, in 6 s.
- Loading congested every pod at once. The tunnels dropped packets: two machines that we looked at had retransmitted 38,000 and 46,000 segments, and 7,000 and 12,000 `SYN`s.
- Each `bench` gave up a write, which ends its load, with a quarter of the keys written. The script did not notice, and said that all were loaded.
  So each read of the others counted as wrong: 88 million, of which all 2,170 kept examples are missing keys. **That voids the check of answers**, since a lost key would look the same. The script now stops.
- Offered 4.0M reads and 1.2M writes a second, the 217 loaders whose records we have got 3.1M and 0.12M. Reads took 1.4 s at the median. 80 million requests went unanswered in 78 s.
- The dead host was found after 10 s, the paused one never, and nine living nodes were called absent. No stripe halted. `safe-to-stop` rightly never let the rolling restart begin.
- Starting the machines had taken nine minutes of the twelve that we could pay for, so there was no second attempt.

The same kind of machine [held this load](052-240-machines-and-large-nodes.md) at `bcef162`, with one node each. We have three guesses at the difference, and have tested none:

1. Each `bench` now has 720 connections and not 240, and reconnects after 2 s of silence, resending all. Retries outnumbered requests.
2. [Parity nodes](128-parity-nodes.md) put a node's deltas on two connections. Under loss TCP shares a link by the connection, so those lose to a thousand thin ones of clients. Writes fell to a tenth, and reads by far less.
3. The draw was worse.

The second would be Stripewell's own fault, and would show on any lossy network. The next run should use separate load machines, begin at half the load, and be rehearsed on 24 with packets dropped on purpose.
