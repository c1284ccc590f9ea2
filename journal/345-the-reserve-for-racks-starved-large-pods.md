# 345 The reserve for racks starved a large pod

Subject: map. Kind: bug. State: current.

A stripe's racks are counted once for each map.

**How it showed.** 960 nodes shared one machine, as 30 hosts in uneven racks, and one host lost power. Most keys went unanswered for over a minute ([239](239-a-controller-that-stalls.md)).
Over half of the nodes' time went to working out their reserves ([206](206-the-reserve-follows-the-racks.md)).

**Cause.** Every node does that for every map. It tried each host with each of 2,730 stripes, and counted the stripe's racks anew for each trial.

**Fix.** A stripe's racks are counted once, and each trial then takes a few steps. The result is the same, in 1 ms where a first attempt had left 4.5 ms.
It is kept until a lane or a member changes places. The limits take one pass over the stripes, where they took three, and the log of owners skips those that have not changed.
The controller passes over the nodes of a full rack in one step, so a plan with nothing to do takes 0.14 s there, where it took 0.39 s.

One run each, on 960 nodes. A read of the frozen host takes 8 s to time out, so the times are of whole passes.

|build|the machine|protected again after|every key read after|
|---|---|---|---|
|racks counted once|a load of 150 from other work|47 s|59 s|
|and less work for each map|nearly idle|3 s|25 s|
|and the shorter plan, with the controller stopped for 30 ms in every 40|nearly idle|6 s|17 s|

In the first, the nodes were still short of CPU time. Their links, and so the relays, took under 2% of it.

**Cost.** None.

**Tests.** `the_reserve_in_a_pod_of_960_nodes_takes_little_longer_than_a_count_of_their_lanes`, `the_reserve_is_kept_until_a_lane_or_a_member_changes_places`, `each_trial_agrees_with_a_count_of_the_takers`.
