# 1726 A few large keys in each lane

Subject: memory. Kind: bug. State: open.

Hashes of a megabyte keep the promise on memory only with fewer stripes, and no default gives both that and eightfold growth.

**Found by** a tester of stress (a model), as stress-5.

**Where the memory goes.** Eight nodes at 6+2 held 185 MB each, in about 1,350 hashes. Each row is one run of a development build, at rest, over the raw data.

|stripes|data lanes a node|records, index and holes|parity|all else|resident|
|---|---|---|---|---|---|
|109, the default|82|1.03|0.68|0.12|1.83|
|54|40|1.03|0.56|0.11|1.69|
|27|20|1.03|0.48|0.10|1.60|
|13|10|1.03|0.45|0.10|1.58|

So the keyspace's forms are not the cause. With no overhead at all in lanes, this would still take 1.78x.
Nor can a parity be stored in less. Where only one lane of a stripe has bytes, each parity is a copy of those, and m copies are what two failures need. Only the choice of which keys share a stripe can help.

|option|verdict|
|---|---|
|A default of 20 data lanes a node|It mends this case, by the table. But a cluster could then only double before its nodes became uneven, where eightfold is promised. Hashes of 4 MB would bring the bug back.|
|Fewer lanes only on nodes with little `--memory`|The same, for those nodes. It also does nothing for a large node that holds as little.|
|The controller merges stripes when parity passes its share|The right fix, and not built. Such a cluster's stripes cannot merge yet, which is a known issue. And a reshape that no operator has asked for would close slots and end scans.|
|Put lanes of like length in one stripe|Not built. Each exchange is a reshape of two stripes, and lengths change with every large write.|

The excess falls with the square root of the keys in a lane. By the table, such hashes keep the promise from about 400 MB a node.

**What changed.** `status` advised more hash tags, though this data has none. It now names the number of stripes too.

**Test.** `known_bug_a_few_keys_in_each_lane_take_too_much_parity`.
