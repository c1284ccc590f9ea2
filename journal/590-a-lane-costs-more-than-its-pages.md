# 590 A lane costs more than its pages

Subject: memory. Kind: bug. State: open.

Lanes cost less and are charged to `--memory`. Open: over 700 can take a node past its bound.

**How it showed.** In the recorded check, a 2+2 cluster of ten hosts shrank to four, with state directories and a backup. Each node then had 409 small lanes.
The four took 234 MiB for 22 MiB of data, where the check allowed about 210. Older builds take as much.

**Cause.** [The ledger](109-one-ledger.md) charges for a lane's pages, and 24 MiB for the process, however many lanes there are. But each lane also has its own state, log and checksums, in mappings or files that take whole pages of the kernel's.
These are single runs from before the fix, on four nodes at 2+2, with 5 MiB of raw data each, soon after writes. The promise leaves a node about 40 MiB beyond its lanes.

|lanes on a node|MiB beyond its lanes|with a state directory|and a backup|
|---|---|---|---|
|4|12|15||
|409|24|35|41|
|600||43||
|1,600|44|78||

So a lane that is written to costs 20 to 30 KiB, or 40 to 50 KiB with a state directory. An empty one costs 6 KiB, or 11 KiB.
The bound was passed from about 1,400 lanes a node, 550 with a state directory, and 400 with a backup too. Full queues would lower those counts.
Lanes so small also round up: the 409 took 2.6 times their raw data, not the promised 2.12. The check reckons with the promised figure, so that is part of what it saw.

**Who meets it.** A cluster forms with about 80 data lanes a node, so it takes a large `--stripes`, or a cluster that shrinks to a fraction of its size.
The README's example has 122 lanes a node, and took 32 MiB of a bound of 50, with state directories. By arithmetic, 240 nodes at 6+2 have 91 each.

A node could pass its `--memory` too: one of 64 MiB took 97 MiB, with 8,192 empty lanes and a state directory. With 409, 1,600 and 4,096 lanes, such nodes were within it, but did not take all the writes of a load.

**Where the bytes go.** Four nodes at 2+2 with 1,600 lanes and 4 MB raw each, after a flood of writes. These are KiB a lane, from single runs, and the pages of data are about 6 of them.

|part|before|now|
|---|---|---|
|its state, and its part of the maps, while empty|6|6|
|the process's own checksums|4, as a mapping takes a page|under 1|
|with a state directory: its file of pages, with the room claimed ahead|22|16|
|its file of checksums|4|4|
|its idle log|8|4|
|**all that is resident, with a state directory**|**43**|**28**|
|**all that is resident, without one**|**28**|**18**|
|the kernel's page tables, with and without one|24, 12|20, 8|

Page tables are no part of the resident size, but a cgroup counts them.

**Fix, in part.** The fixed costs are taken to cover 256 lanes, which is more than usual codes have by default. Such a node changes only in that small checksums stay on the heap.

- A node with more claims 4 KiB ahead in each lane rather than 16, and shrinks its idle logs.
- Each further lane is charged 32 KiB. With `--memory`, writes leave that free for all the lanes that the node would have after two deaths. The ledger takes it from what a surplus would give to queues.
- A cluster does not form if its `--stripes` would make that charge over an eighth of a node's `--memory`. A drain is refused if it would make it over a quarter.

Nine nodes of 96 MiB with state directories and the most stripes that they may have, 746, were filled, and two were killed. The rest took at most 75 MiB.

**Cost.** With over 256 lanes, a node with `--memory` is full sooner, and a write that grows a lane by over 2 KiB may wait a round trip for its claim. That has not been timed.

**Still open.** The promised bound has no term for lanes, and each takes whole pages of the kernel's in three files. Only another format, with many lanes in a file, would end that.
Under a flood the bound is now passed from about 1,700 lanes a node, 850 with a state directory, and 700 with a backup too.

An heir is not refused for its overhead, since a stripe that stays unrepaired is worse. So a cluster that has lost far more than two hosts can still take a small node past its `--memory`.
Nor is a move, so drains of a cluster that is full may pass it by up to that quarter.

**Tests.** `hundreds_of_lanes_in_a_state_directory_stay_within_the_bound`, `writes_leave_room_for_the_overhead_of_the_lanes_that_a_node_would_have_after_two_losses`,
`more_stripes_than_the_smallest_node_could_afford_after_two_deaths_are_refused` and `a_drain_that_would_leave_more_lanes_than_a_node_can_afford_is_refused`.
What is open is shown by `known_bug_thousands_of_lanes_take_a_node_past_its_bound`.
