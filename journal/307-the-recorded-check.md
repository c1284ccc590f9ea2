# 307 The recorded check

Subject: testing. State: current.

The promises, judged from outside with no excuses: its faults, and its verdicts.

**Problem.** The simulator and torture excused what the documents excused, so they could not show that an exception was itself a bug.
[The recorded check](../tools/promises/README.md) judges from outside, against the promises as they stood at d1f111d, and excuses no exception that could be avoided.

At d1f111d, 298 episodes with 79 million requests showed six causes of breaches: a long pause with no spare host, a fork of the map, `FLUSHALL` while a lane moves, scans in a halt, and two kinds of key that stayed unreadable for 10 s.
Many bugs that were found in other ways needed a fault that it lacked, so those faults were added.

**Two rules go beyond linearizability.** A write that was given up at one node may not undo a later one that another node has saved. And an expiry may be off by a wrong clock's error only until 3 s after that clock is right again.

## What each new fault found at d1f111d

|episode|breach|in|
|---|---|---|
|`late`|A write that had timed out undid later ones.|1 of 1|
|`reject`|Keys were lost behind a firewall, with two deaths and no state directories.|1 of 2|
|`tmpfs`|Keys were lost in a restart.|1 of 3|
|`flips-plain`|Reads gave flipped bits, and one death beside them left keys refused.|1 of 1|
|`distant`|Writes stayed refused at round trips of 0.3 s.|1 of 2|
|`full`, in three racks|One death was never repaired.|1 of 1|
|`pods`|A restart regrouped the pods.|1 of 1|
|`until`|After a wrong clock, a restore gave another moment.|2 of 8|
|`again`|A second run erased later writes, or succeeded with keys missing.|2 of 4|
|`loss-pause`|Slots that were never named went back to the backup.|1 of 4|

`racks`, `flips` and `clocks` found no bug of their own there, in 2, 5 and 11 episodes. The known bugs of expiry after a wrong clock need a failover within moments, which `clocks` does not aim at.

Those of plain reads were the only breaches that were not yet known as a bug ([275](275-a-read-returned-a-flipped-bit.md)).
