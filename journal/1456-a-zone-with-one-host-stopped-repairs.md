# 1456 A zone with one host stopped repairs

Subject: failures. Kind: bug. State: current.

With `lost-rack rebuild`, a zone now counts for as many lanes as it has living hosts, up to m, where one host used to count for m.

**Found by** a tester of racks (a model), as racks-3.

**How it showed.** At 4+2 in three zones, a zone was destroyed and rebuilt in the other two. One of its hosts came back, and a host of another zone died. Half of the stripes stayed a lane short and refused writes, beside spare hosts.

**Cause.** Lanes could crowd a rack only while the number of living racks, times m, was under k+m. A rack with one living host passed that test, and could hold only one lane.

**Fix.** The most lanes in a rack is now the least number with which the living hosts can hold a stripe. Crowding is allowed if that is over m.

The simulator's oracle had let a rack be crowded whenever the setting was on. It now lets a crowded rack gain a place only while its own count of the hosts that are up leaves no other way. Its first form also accused a holder that merely came back to its pages.

**Test.** `a_zone_with_one_host_left_counts_for_one_lane_of_each_stripe`.

**Cost.** With that setting, a zone that keeps under m hosts for 10 s now has the others crowded, as a lost zone does.
