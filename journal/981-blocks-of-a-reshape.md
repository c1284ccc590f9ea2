# 981 Which stripes a reshape converts together

Subject: map. State: open.

A reshaped cluster is within a tenth of a new one in memory and evenness, but its `CLUSTER SLOTS` is longer, and not all stripes can merge.

## The problem

A lane's slots are consecutive, and a parity is as long as its longest data lane. A batch should be small, cut into equal lanes, and leave each master few ranges.

- **Neighbouring stripes together** would spread each short run of slots over all the new places, so every new lane would be a range of its own. It was not built.
- **Stripes at a stride**, as `blocks.rs` shows, give each new place whole runs. This was built.

## What was tried

`cargo test -p stripewell-controller reshape:: -- --include-ignored --show-output` counts slots in the real planner's maps. From ten hosts at 4+2 to 240 at 10+2, one node each:

|where a new stripe goes|ranges a master|
|---|---|
|its column's home, or if that is full the emptiest|23.1|
|the same, but the last stripe's home before the emptiest, and lanes with no home in runs|8.6|
|before the reshape|4.2|
|in a new cluster|1.0|

Growth leaves pods of 20 to 36 nodes, so at 10+2 most have a group with vacancies, and an eighth of the lanes have no home. Pods that were cut afresh for the new width would help most.

Cutting every run of a batch into the same number of lanes left one of 40 slots among lanes of 14. Each run now gets its own number.
Merging any 21 stripes in a row left twice the lanes that were wanted, and 4% more parity. Only stripes whose lanes adjoin are now merged.

## Results

Memory is over that of the data. *Fullest* is what it would be if every node were as full as the fullest. Each pair is the reshaped cluster and a new one.

|hosts and code|memory|its peak|fullest|its peak, and before|slots of the longest lane|
|---|---|---|---|---|---|
|10 at 4+2 to 14 at 10+2|1.202, 1.200|1.53|1.23, 1.21|1.58, 1.54|21, 15|
|10 at 6+2 to 120|1.333, 1.333|1.37|1.38, 1.34|2.05, 1.47|2, 2|
|and back to 10|1.337, 1.333|1.38|1.38, 1.34|2.11, 1.38|21, 21|
|10 at 4+2 to 240 at 10+2|1.201, 1.200|1.53|1.27, 1.20|2.40, 1.77|2, 2|
|10 at 4+2 to 1,000, before the changes above|1.500, 1.500|1.55|1.53, 1.53|3.85, 2.50|1, 1|

## What is left

- A single node's peak is up to half over the fullest before, since a node can get its new lanes before it loses its old ones.
- An old lane is cut into a whole number of new ones, so a small change can leave lanes half as long again as a new cluster's. The test first asked for a tenth.
- A cluster with no groups forms with no stripe's slots beside another's. Those stripes could merge only all at once.
