# 308 Verdicts of the recorded check

Each run is of the release build, with fresh seeds and two or three episodes at once, on 32 cores that other work kept at a load of 70 to 1,000. Fixes were landing between the runs. Only the first played every kind of episode.

|commit|first seed|episodes|requests|saved writes|episodes with a breach|
|---|---|---|---|---|---|
|624f53b|810000|36|13.5 million|8.1 million|5|
|9d88847|820000|42|13.7 million|8.0 million|2|
|9e445383|830000|14|2.5 million|1.6 million|1|
|780ca520|840000|24|5.5 million|3.5 million|1|

|commit|episode and seed|breach|cause|
|---|---|---|---|
|624f53b|`flips-plain` 810012|P2, P10: reads gave flipped bits.|[275](275-a-read-returned-a-flipped-bit.md), fixed later|
|624f53b|`again` 810016|P31: a second run succeeded with keys missing.|known, and fixed later|
|624f53b|`until` 810015|P31: a slow clock dated the restore.|known, and fixed later|
|624f53b|`distant` 810009|P15: writes stayed refused.|known, and fixed later; the seed then passed|
|624f53b|`pods` 810006|P24: a restart regrouped the pods.|known, and fixed later|
|9d88847|`fork` 820007|P1: 83 keys stayed refused, with two deaths.|a merge of two maps, known, and fixed later; three episodes then passed|
|9d88847|`crashes` 820023|P3: keys were out for 5.3 s.|Probably the machine: one pinned node was slow, and then silent, as the load rose to 1,000. Two more runs of the seed had outages of 0.7 and 2.1 s.|
|9e445383|`clocks` 830012|P2, P14: once fast clocks were right again, new keys expired early, and some fields late.|[309](309-a-floor-that-stays-in-the-future.md), new, and open at that commit|
|780ca520|`until` 840016|P31: a restore kept 1,292 values from after its moment.|Every host's clock was an hour slow for 3 s while a node started, which [343](343-a-node-with-no-good-time-to-go-on-from.md) has fixed since.|

**Torture's stalled rebuild.** `--cold-data 2000 --rate 30000 --state-dirs --seed 11` had once stalled at a load of 400. At 5b934c2 and a load of 100 to 130, three minutes of it passed, with 35 faults. The stall's cause is still unknown.
