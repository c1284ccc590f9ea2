# 1581 Every setback lengthened a closure

Subject: map. Kind: bug. State: current.

Only a batch that stayed closed for too long now gives later batches more time.

**Found by** a tester of racks and reshapes (a model), by reading, as part of racks-2.

**Cause.** The time for which a batch may stay closed doubled with each setback from the fourth on, also with those for lack of room or for a death. Nodes wait as long before they reopen slots themselves. So after a stall, a controller's failure could leave slots closed for 64 s.

**Fix.** The job also counts the setbacks that had another cause, and those are left out. Counting the overdue closures instead would be plainer. But a map of protocol version 2 reads a new field as zero, and a batch that needs longer would then never get it.

**Cost.** One more number in the map, in protocol version 3.

**Test.** `only_batches_that_stay_closed_for_too_long_are_given_longer`.
