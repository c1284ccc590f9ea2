# 1414 A floor behind the clients' queue

Subject: rebuilding. Kind: bug. State: current.

A repair keeps its floor however long others make the network's queues, and limits only what it adds to them.

**Found by** [a drill on 240 machines](1075-240-machines-again.md), where 0.6 GB took two minutes to rebuild. The floor of [1403](1403-a-floor-under-every-rebuild.md) did not cover that.

**Cause.** That floor gave way at 50 ms of delay, whoever had made it. The limit was meant for a link that cannot carry the floor. Its steering also assumed that every tick asks for pages. Behind a queue of 500 ms, four ticks in five ask for none and were ignored, and the fifth seemed to be over the floor.

## The fix

- A delay that outlasts the floor's retreat by a second and two round trips is put down to others. The repair may then add a half of it, and 50 ms.
- Every tick in which the window is the limit counts, in proportion to its pages.

In the model of a link, one and four heirs keep their floors behind queues of 80, 200 and 500 ms, which they lengthen by 6% to 32%.

|option|verdict|
|---|---|
|Let the limit rise with the target|1403 measured 366 ms of the heirs' own making on a thin link.|
|A fixed least window|By arithmetic, one that suits a thin link gives 0.5 MB/s behind 500 ms.|
|Trust the node's own clients' distress|The congested link may be another host's.|

We feared that heirs would take each other's queues for the clients', and so raise them without end. In the model, four heirs that start one by one stay under 200 ms for two minutes, since they all retreat together.

**Limits.** The least window is at most 1 MiB, so a node's floor holds up to 1 MiB for each round trip. This was checked in the model only, and not on separate machines.

**Cost.** In a rebuild on a congested network, clients lose the floor's share of it, and can wait half as long again.

**Tests.** `a_repair_keeps_its_floor_however_long_clients_make_the_links_queue`, `heirs_that_start_one_by_one_do_not_take_each_others_floors_for_clients`.
