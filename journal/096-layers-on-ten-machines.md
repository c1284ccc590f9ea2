# 096 Layers on ten machines

Subject: failures. State: current.

A node is given back 8 MiB of changes at a time, which keeps waits short and heals a parity node in seconds.

**Problem.** A lane takes no request while it catches up, so the controller gives a node back only so many bytes of changes at a time. That was set on one machine, where any amount takes milliseconds.

Ten virtual machines of 8 cores ran `stripewell server` at 3abc130: two nodes each, state directories, 6+2 with parity nodes. A host held 11.5 GiB raw, and took 21,667 Zipf requests a second from nine others.
Tunnels cost them CPU and about 3 ms a round trip, and the hypervisor stole from 0.1 to 3 cores of each. Calm read p99 was 35 to 55 ms. Each row is one run. Of 99 million answers none was wrong, and all 112 million keys were read back after the death.

| fault | hosts | longest wait | read p99 over calm, first 10 s | protected again |
|---|---|---|---|---|
| `kill -9`, supervised | 10 | 0.39 s | 1.7x | 0.15 s |
| a planned restart | 10 | 0.52 s | 1.0x | 0.21 s |
| a pause of 5 s, of data nodes | 10 | 1.4 s | 14x | 0.5 s from waking |
| down for 5 s, with a parity node | 10 | 0.92 s | 6x | 3.6 s from the restart |
| a silent death | 10 | 1.6 s, and 2.5 s later on | 13x, and then 1.6x | 100 s |

A parity takes the writes of six data lanes, so its node has the most to take in. With the dead host still missing:

| given back at a time | fault | protected, from the return | worst second's write p99 in the return |
|---|---|---|---|
| **8 MiB** | down for 5 s | 4.7 s | 0.37 s |
| | a pause of 5 s | 6.2 s | 0.23 s |
| 32 MiB | down for 5 s | 1.8 s | 1.2 s |
| | a pause of 5 s | 0.9 s | hidden by the backlog below |

**Choice.** 8 MiB. Once the node is back its layers count, so the stripes bear m failures all that time, and only the word `protected` comes later. Players would feel the longer waits.
That misses the goal of being protected in 1 s for a host with a parity node. Replaying a log did not make writes wait, and letting a parity take layers in while its heir goes on following would win that back.

**Refused writes.** From 6 to 300 writes got `OOM` in most faults, though the nodes were at 85% of what the guide allows. We suspected the heirs, but the errors began only when a parity node came back, from a fault or from probation, and they ended once it had most of its lanes.
Its limits went by the lanes that the map had given back, while its layers were charged against them too. So the first lanes to return could not grow. Now a layer brings the allowance of the lane that it was.
Sixteen nodes on one machine showed the fault in four runs of six, and with that change in one of six, just as the return ended. An heir's limits fell with the map, while the lanes that had left it stayed charged until the next tick. Now each map recounts them.
The ten machines were not run again.

**Seen, and not mended.**

- In the last pause, with one spare host that had 3 cores stolen, the heirs fell behind the cold reads. Waits grew to 6.8 s, and 19,584 requests got `TRYAGAIN`.
- Healthy nodes were put on probation twice: one for 38 s in a calm, for answers of 37 ms, and one host in the run with the death.
