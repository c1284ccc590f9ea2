# 1370 A test of quick failover passed by chance

Subject: testing. Kind: bug. State: current.

`a_host_of_data_nodes_is_missed_by_their_parities` now has clients keep the leases renewed before the stop, and tries eight moments in place of one.

**Found** by a developer (a model), when a change to clients' connections shifted the simulator's schedule. The failover took 279 ms, against the test's limit of 180 ms.

**The cause.** By design, parities stop watching an owner whose renewals keep lapsing, until one comes on time. The test's burst began only 15 ms before the stop, which is less than one renewal. That explanation comes from reading, and fits this sweep over twenty moments of the stop:

|load before the test's burst|failovers within 180 ms|slowest|
|---|---|---|
|none|12 of 20|298 ms|
|60 ms|20 of 20|125 ms|

**The fix** is in the test, whose limit stays. To watch every owner would undo the saving of entry 1070. An owner with few clients still takes up to about 0.3 s to fail over.
