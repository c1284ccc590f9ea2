# 2025 What is left for a few large keys

Subject: memory. Kind: bug. State: open.

Merging stripes does not bring hashes of a megabyte under 1.7x in a small cluster, and the two cures that would both need a new kind of move.

**Who found it.** A tester of stress (a model), as stress-5. [1726](1726-a-few-large-keys-in-each-lane.md) measured fewer stripes, and left three options untried.

**Merging, on real nodes.** A controller that merged stripes by itself would do what `set stripes` does. Eight nodes at 6+2 held the case's hashes, and were told to go from 109 stripes to 27. They got to 104, and from 1.81x to 1.80x.
The lanes of such a cluster's stripes [lie at unrelated slots](1083-vacant-roles-in-runs.md), so no trigger was added.

**The other two, in a model only.** It put the same hashes into 654 lanes by their slots, with three seeds. Parity must take under about 0.55 of the raw data.

|layout|parity over raw data|its price|
|---|---|---|
|as now|0.67 to 0.68, and 0.66 on real nodes||
|slots move between the lanes of a stripe, until no move evens them out|0.40|A quarter of the data is copied, in over 300 moves. Each cuts a range of slots in up to three.|
|lanes of like length share a stripe|0.35|Nearly every stripe is made anew, and again as lengths drift.|

Either would keep the promise. Neither was built: a reshape can only cut and join runs of slots, and a new way to switch keys between lanes is where a mistake loses data.

**Test.** `known_bug_a_few_keys_in_each_lane_take_too_much_parity`.
