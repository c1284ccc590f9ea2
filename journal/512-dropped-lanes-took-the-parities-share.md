# 512 Dropped lanes took the parities' share

Subject: memory. Kind: bug. State: current.

They count against no limit on growth, but only against the node's memory.

**How it showed.** On a starved machine, both tests of a parity node that returns to a nearly full cluster got `OOM` at 80% of its capacity. Their node had been away for a minute, in which heirs had finished two fifths of its lanes.
With a sleep of 45 s before the return, five runs of seven failed, each for a moment only.

**Cause.** The limit on a node's parities follows from how many the map gives it. The lanes that the map had dropped are kept until a controller confirms that, and were charged against the smaller limit meanwhile.

**Fix.** That limit is there so that heirs can hold every lost lane, and nobody inherits a dropped one. So such a lane counts only in the node's total. Nine runs of nine with such a sleep then passed.

**The same in the total.** The test then failed once more. With the writes spread evenly over the absence and the highest capacity that had been measured, six runs of six failed, after 0 to 60 s away.
A trace of every claim showed each refusal at an heir that was a parity node. Its limit on all lanes also follows from what the map gives it, and fell from 56 MB to 51 MB within a tenth of a second, as its lanes were given back.
Its files still took 52 MB: up to 7 MB for dropped lanes, and 3 MB for those that were confirmed and not yet freed.

**Second fix.** Both kinds now raise that limit, and the one for the tmpfs, by their size. They take the room that is kept for heirs, and never more than the node has for all lanes. The room that the node reports still counts them as used.
The same six runs then had no claim refused.

**And in the logs.** Three runs of ten still got `OOM` at 87% to 90% of that capacity, with no lane dropped. The files also hold the room that a burst leaves in logs for a few ticks, so the faster a cluster was written to, the sooner it was full.
The parities hardly grow over the last tenth of these writes, so that one percent of memory moved the capacity between 11,800 and 13,200 batches. The tests measure it on one cluster and use it on another.

**Third fix.** The part of a log that its ticks are sure to free is treated as a dropped lane is. Five clusters then took 13,150 to 13,190 batches, and at 90% of that the fullest node was at 97% of its limit.

**Tests.** `a_dropped_parity_takes_memory_but_none_of_the_parities_share`, `the_other_lanes_grow_as_far_beside_a_dropped_one_but_only_within_the_nodes_memory`, `lanes_grow_into_the_room_that_a_burst_has_left_in_logs`, `the_room_in_logs_lets_no_lane_grow_into_what_an_heir_has_yet_to_store`.
