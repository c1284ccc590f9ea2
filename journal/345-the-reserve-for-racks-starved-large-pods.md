# The reserve for racks starved a large pod

**How it showed.** 960 nodes shared one machine, as 30 hosts in uneven racks, and one host lost power. Most keys went unanswered for over a minute ([239](239-a-controller-that-stalls.md)).
Over half of the nodes' time went to working out their reserves ([206](206-the-reserve-follows-the-racks.md)).

**Cause.** Every node does that for every map. It tried each host with each of 2,730 stripes, and counted the stripe's racks anew for each trial.

**Fix.** A stripe's racks are counted once, and each trial then takes a few steps. The result is the same, in 1 ms where a first attempt had left 4.5 ms.

**Cost.** None.

**Tests.** `the_reserve_in_a_pod_of_960_nodes_takes_little_longer_than_a_count_of_their_lanes`, `each_trial_agrees_with_a_count_of_the_takers`.
