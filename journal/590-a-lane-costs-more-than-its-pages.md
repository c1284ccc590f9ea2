# 590 A lane costs more than its pages

**How it showed.** In the recorded check, a 2+2 cluster of ten hosts shrank to four, with state directories and a backup. Each node then had 409 small lanes.
The four took 234 MiB for 22 MiB of data, where the check allowed about 210. Older builds take as much.

**Cause.** [The ledger](109-one-ledger.md) charges for a lane's pages, and 24 MiB for the process, however many lanes there are. But each lane also has its own state, log and checksums, in mappings or files that take whole pages of the kernel's.
Those parts were not measured one by one. These are single runs on four nodes at 2+2, with 5 MiB of raw data each, soon after writes. The promise leaves a node about 40 MiB beyond its lanes.

|lanes on a node|MiB beyond its lanes|with a state directory|and a backup|
|---|---|---|---|
|4|12|15||
|409|24|35|41|
|600||43||
|1,600|44|78||

So a lane that is written to costs 20 to 30 KiB, or 40 to 50 KiB with a state directory. An empty one costs 6 KiB, or 11 KiB.
The bound is passed from about 1,400 lanes a node, 550 with a state directory, and 400 with a backup too. Full queues would lower those counts.
Lanes so small also round up: the 409 took 2.6 times their raw data, not the promised 2.12. The check reckons with the promised figure, so that is part of what it saw.

**Who meets it.** A cluster forms with about 80 data lanes a node, so it takes a large `--stripes`, or a cluster that shrinks to a fraction of its size.
The README's example has 122 lanes a node, and took 32 MiB of a bound of 50, with state directories. By arithmetic, 240 nodes at 6+2 have 91 each.

A node can pass its `--memory` too: one of 64 MiB took 97 MiB, with 8,192 empty lanes and a state directory. With 409, 1,600 and 4,096 lanes, such nodes were within it, but did not take all the writes of a load.

**Open,** and no fix was tried. To charge for each lane would only make the bound honest. To keep the promised one, lanes would have to cost less, or a node hold fewer.

**Test.** `known_bug_thousands_of_lanes_take_a_node_past_its_bound`.
