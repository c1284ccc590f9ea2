# 1081 From ten hosts to 240, on real processes

Subject: map. State: current.

Ten real nodes grew to 240 and went from 4+2 to 10+2 through six deaths with every answer right, and ended within a tenth of a new cluster in memory and evenness.

## The run

`reshape_at_scale.rs`, with `GROWN_MIB=8192` and a release build, alone on 32 cores. Each host has one node. Torture's clients, on redis-rs, send 1,000 requests a second. Every history is checked, all the data is read back, and a scrub follows.
One host dies in the growth, two half way through the change of code, and three one by one at the end. Each column is one run. The last was stopped after its rebuilds, before its final checks.

||10 hosts|grown to 240|then at 10+2|formed on 240 at 10+2|
|---|---|---|---|---|
|time||33 s|40 s||
|stripes|204|204|1,632|1,638|
|fullest node, over the mean|1.014|1.191|1.085|1.069|
|lanes, over the raw data|1.283|1.221|1.161|1.158|
|their peak||1.328|1.249||
|resident, over the raw data|1.320|1.688|1.843|1.727|
|its peak||1.753|1.891||
|ranges a master|1.0|4.9|8.7|1.0|
|three rebuilds of a host, s|||1.94, 1.62, 2.11|1.44, 1.67, 1.83|
|p99 of requests, ms|4.5|18|21|3.2|
|the longest, ms|9|340|170|8|

Two more runs passed on twelve cores with debug assertions, with 1 and 6 GiB.

- **Memory.** This data compresses by about a sixth, so all these ratios are lower than those of noise would be. The change of code adds 2% to the lanes at its peak. The resident memory is over 1.7x even in the new cluster, since each process takes about 19 MiB beside its 34 MiB of data.
  The grown cluster takes 4 MiB a node more. That was not traced. Links to former peers, which are never closed, are one guess.
- **Rebuilds** took 15% longer on average, where the goal is a tenth. The ranges overlap, and the times include polling `status`. So this neither shows the goal nor refutes it.
- **Growth alone** leaves the fullest node 11% fuller than a new cluster's. It takes the reshape to mend that.
- **What clients feel.** The first half of the change had no faults, and took 13 s. Its p99 was 13 ms and its longest request 60 ms, and no outcome was unknown. 1.3% of requests were refused, which in this count includes `MOVED`.

## Switching at once

In the first run, the p99 of that half was 120 ms. The report that a lane is sealed waited for the delay by which routine changes are batched, which is 44 ms at 240 nodes and 420 ms at 4,000.
The controller now plans as soon as every closed lane is sealed. On the same twelve cores the p99 was then 50 ms, though with six times the data, so the two runs are not alike.

## The cost of more lanes

Ten nodes at 4+2 with 524 MiB, and `bench`, all on four cores of a shared machine, with debug assertions. Three runs each, in turn.

|stripes|lanes a node|resident, MiB|requests a second|
|---|---|---|---|
|204|122|1,057 to 1,065|68,000 to 96,000|
|4,096|2,458|1,414 to 1,427|39,000 to 56,000|

That is 16 KiB a lane, and over a third of the speed. So [980](980-reshape.md) was right not to form every cluster with the most stripes.
