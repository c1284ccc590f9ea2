# 783 A small slot map

Subject: map. State: current.

Groups take stripes in runs, and each place stays on one node of its group. That leaves two or three ranges a master, but up to seven in a small pod with vacancies.

**Problem.** A new cluster had one range of slots for each master, but nothing kept it so. Grown from 12 hosts to 96, a real cluster had 13,572 ranges, and `CLUSTER SLOTS` took 1.3 MB. By a model, 5,000 clients that refresh it every second would
take 6.6 GB/s, where all of Kestrel's reads take 4.3. The goal is at most four ranges a master, through growth, drains and replacements.

A lane's slots are in its superblock, so they cannot be dealt again. Only the choice of moves can help. Three choices were made with no regard to slots: which stripes go to another group or pod, which of a group's data nodes gets which place,
and where the lanes of a vacant role go.

**What was built.**

1. *Runs.* A new cluster orders each group's stripes alike for every place. Groups and pods give and take stripes only at the ends of runs (`plan/runs.rs`).
2. *Seats.* Each data node of a group has the place that it holds most often, and a lane waits for that node. Nothing new is stored in the map.
3. *Lanes with no home* go to the node of their neighbours until that has its share. After a death, the heirs that were chosen swap lanes among themselves, so the rebuild stays as even as it was.

**Figures.** They are from the real controller with scripted nodes, at 6+2 with four nodes a host. The run is deterministic. Cells are ranges a master, and in brackets the lanes that were moved.

||before|now|
|---|---|---|
|10 hosts, and 30 join at once|20.8 (3,428)|1.5 (3,923)|
|12 hosts with 2,730 stripes, and 84 join|47, on real processes|3.3|
|9 hosts grow to 40, one at a time: at the end|21.6 (12,800)|2.3 (17,000)|
|the same: the worst on the way with full groups|29.9|2.9|
|the same: the worst with vacancies, from 23 hosts on|28.2|3.8|
|the same, under 23 hosts|30.8|**6.8**|
|12 hosts, of which all are replaced in turn|15.6|1.0|
|the same while one is drained|9.3 to 19.4 (456)|3.5 (540)|
|the same while one is dead|9.8 to 20.3|1.9 to 3.0|
|the same while two are dead|18.1 to 28.8|**4.4 to 5.9**|

On real processes, a cluster with 2,730 stripes that grew from 10 hosts to 40 ended with 138 ranges for 120 masters, in 13 KB.

**What each step gained,** in the growth by single hosts.

|step|at 14 hosts|at 24|at 40|moves|
|---|---|---|---|---|
|runs and seats, with two runs a group|5.7|3.5|4.6|20,000|
|and rebalancing prefers a move that adds no range|4.4|3.3|4.7|20,000|
|and a lane in the wrong seat moves while its stripe is on its way|1.8|1.8|2.4|20,400|
|the same with three runs a group|1.6|1.9|2.0|18,500|
|with five|1.7|3.1|2.6|16,600|
|**with 2.5 on average over the pod**|1.9|2.5|2.3|17,000|

**The trade-off.** A new group needs a little from every other. Taken directly, that is a run from each, and so the map grows with the square of the groups. Taken through neighbours, some stripes move only to make way.
A budget for the whole pod lets the first joins be direct. Seats cost moves too: the heaviest node used to be the one to give a lane, which evened the pod out for nothing.
So a single join at 24 hosts now moves up to 2.3 times the new host's lanes, and its test allows 2.4 where it allowed 2.

**What failed.**

- *Placing a new cluster's data lanes before its parities,* so that no parity barred a run from its host. A node in a pod of 17 then had 8.5 peers in a turn, where the test allows 7.5. Parities now keep to their neighbours too, which gives 5.3.
- *Filling a neighbour to 1.5% over its share.* The last nodes then got nothing, and a drain took 595 moves instead of 540.
- *Rebalancing to within one lane while there are vacancies.* It cut runs: 4.7 ranges after a drain instead of 3.1.
- *Runs in the order of the stripes' ids.* The first stripes have a slot more, so one group got all the light ones. They are now spread by the golden ratio. That also ended the known issue of uneven counts of lanes after a drain ([285](285-layouts-that-depended-on-the-cluster-id.md)), in all eight ids that its test tries.

**Still missed then.** [1083](1083-vacant-roles-in-runs.md) takes these up.

- A pod of under 22 servers has 4.2 to 6.8 ranges a master while a group has vacancies, as with an odd number of servers. That is under 350 ranges, or 35 KB. The vacant roles' lanes must lie all over the pod, and each of their hosts bars the others of its stripe.
  We guessed that leaving the odd nodes with no role would halve the ranges. With the count of groups rounded down, nine hosts formed with 190 ranges and not 225, but on fewer masters, so still 6.8 each. Growth was not run with it.
- A cluster that formed with under 2(k+m) nodes has no groups, and so no common order of its places. It has at most about 1,400 lanes by default, and so as many ranges. It was not measured.
- A map that release 0.1.0 has already broken up stays so. Nothing moves lanes only to mend it.

**Tests.** `crates/controller/tests/scripts/slot_map.rs`.
