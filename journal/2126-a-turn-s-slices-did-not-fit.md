# 2126 A turn's slices did not fit in a turn

Subject: speed. Kind: bug. State: current.

Slices are now declared in the phases that the bound adds up, and a turn with a slow request leaves its jobs to the next.

**Found** by a reader (a model). The assertion that a turn fits in 50 ms listed its slices by hand, and lacked the 8 ms for reading peers. With that they came to 55 ms, and two such turns outlast the roll call's 100 ms. At worst a busy node would be replaced.
A search for the rest found three more that were missing: 2 ms of handshakes at each of two ports, 4 ms of compaction that writes have paid for, and a reshape's copying, which took a quarter of the turn so far. Together that is over 70 ms. The old sum also counted a second slice of requests and an overrun, though that slice runs only in a turn which is under 8 ms old.

|option|verdict|
|---|---|
|Raise the bound.|The roll call and the heartbeat's timeouts would follow, and every failover would be slower.|
|Shrink the slices by a third.|Each was sized by a measurement, and scripts that pass today would be ended.|
|Skip the jobs whenever a slice has overrun.|Any turn of over 8 ms counts as that, so a saturated node would lose half of its background work.|
|**Skip the jobs only in a turn that is 30 ms old.**|Built. Only a slow request gets a turn that far, and the next turn runs no request.|

A turn without its jobs takes at most 47 ms, and one with them 50 ms. A reshape's slice now ends at 8 ms, which matters only in turns of over 32 ms. No speed was measured, since no ordinary turn is that long.

A macro declares each slice and adds it to its phase, so a slice in the table cannot be left out. Work that is bounded by bytes and not by time, such as a rebuild's or a backup's, is still outside the sum. `hostile_requests_crash_stall_and_bloat_no_node` times whole turns.
