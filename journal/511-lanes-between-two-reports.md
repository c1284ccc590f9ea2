# 511 Lanes between two reports

Subject: testing. Kind: bug. State: current.

Torture took them for overhead, so nodes now publish their peak.

**How it showed.** After 11 minutes, `torture --state-dirs --seed 146551` found a node at 61.1 MiB, against a bound of 59.4. That was with [510](510-training-took-a-quarter-of-the-bound.md) fixed.

**Cause.** The check's own, as far as the logs show. Eight nodes had been killed, and two survivors stood in for 120 data lanes each, for 0.93 s. The node in question was one of those that could.
Torture samples memory ten times a second, but took the size of the lanes from reports that come once a second, and no report had the extra lanes.
The run kept no sample of its files. In later runs that did, a node went from 120 lanes to 239 and back in a second, and gained 5 MiB of pages.

**Fix.** A node notes the size of its lanes before each change of the map, and publishes the greatest since its last report as `stripewell_node_peak_lane_bytes`. Torture allows 1.02 times that, with no surplus, in the same window as before.
That is the promised bound for the lanes that the node really had. While no lane leaves, the bound is what it was.

**What is left.** The margin is thin on nodes this small: six runs of up to four minutes came to between 88% and 94% of the bound. Of its 40 MiB, the program's pages take 12, the reserve of the state directory 3, and the room that 150 lanes claim ahead 3.

**Test.** `a_lane_that_came_and_went_between_two_reports_counts_in_the_peak_of_the_second`.
