# 138 A congestion that narrows

Subject: failures. State: current.

Two links keep a congestion going, since all of a group's links end at two parity nodes.

**Problem.** Writes in closed loop filled the links of 16 to 20 hosts at 6+2, which `tbf` held to 30 Mbit/s. The pod was called congested, and seconds later calm, though nothing had changed. Living parity nodes were then
replaced as cut off, or put on probation, in 2 of 6 trials. With two hosts already dead, that halted 114 stripes again and again, and the rebuild had not ended after 150 s.

Congestion took three stalled links with no host in common ([030](030-overload-without-a-cascade.md)). That rule is older than [parity nodes](128-parity-nodes.md). Clients in closed loop soon all wait for the slowest group,
and every link of a group ends at one of its two parity nodes.

| option | verdict |
|---|---|
| Two links make a congestion | Two bad hosts would then put off every replacement for 10 s. |
| Wait longer for any node whose own links stall and recover | A node with flapping links would hold up its stripes' writes for ever. |
| One link keeps a congestion going | One bad host would keep it going for ever. A script shows that. |
| **Three begin it, and two keep it going** | Chosen. |

The first two were reasoned. With the last, six trials of 40 s each called the pod congested once, and cost no lane.

**The limit.** A load that fills only one group's links from the start, as keys under a few hash tags could, is still taken for a fault of its parity nodes.
