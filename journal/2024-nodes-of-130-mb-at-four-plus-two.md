# 2024 Nodes of 130 MB at 4+2

Subject: memory. Kind: bug. State: open.

Such nodes pass 1.7x even with no holes, because the promise leaves 19 MiB for a process that takes 19 to 22.

**Who found it.** A tester (a model), who measured up to 1.82x. We got up to 1.78x.

**Where the memory goes.** Eight nodes with state directories held random values of 100 B to 4 KB. These are MiB for each node, from one run of a release build on three cores. The raw data is 124.0, so the promise allows 210.8.

|part|at rest|77% reads|rewrites flat out|
|---|---|---|---|
|lanes: records, index, holes and parity|192.1|197.4|198.2|
|heap and stacks|6.9|7.0|7.5|
|the program's pages|7.0|7.1|7.1|
|the state directory's reserve|3.0|3.0|3.0|
|logs and checksums|2.4|2.7|3.5|
|**over the raw data**|**1.706**|**1.753**|**1.771**|

Nothing grew but the holes, from 0.3 MiB to 3.6, and their parity. Nodes of 180 MB peaked at 1.695x, and those of 220 MB at 1.667x.

## What was built

A node of this size is not [frugal](862-a-frugal-node.md), since the ledger reckons that it would be over either way. We made it so, and then tightened its holes further. Each row is one run of a development build, on two shared cores.

|holes|77% reads|rewrites flat out|thousands of those a second|
|---|---|---|---|
|as usual|1.758|1.778|38|
|a half, with smaller links|1.745|1.753|43|
|an eighth, with smaller links|1.725|1.750|25|

Neither keeps the promise, so neither was taken. With an eighth of the holes, the heap and the logs grow by most of what the lanes save.

By arithmetic, the last row would still take 1.726x with no reserve at all, and that reserve is what lets a failover through a full tmpfs.
Unmapping the program has [been tried](1404-where-a-small-nodes-memory-goes.md): its pages are back within a second.

**Test.** `known_bug_nodes_of_a_hundred_megabytes_pass_the_promise_at_four_plus_two`.
