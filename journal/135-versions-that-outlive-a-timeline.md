# 135 A backup that remembered versions which the cluster had forgotten

**Problem.** A sweep of 40,000 seeds at `ffe3a8f` had two failures. Neither lies in code that had changed since a sweep of 100,000 passed: other timing had dealt other histories.

In seed 1894 every node was lost, the map's store was set back, and the loss was accepted. The backup then said that it was up to date, and **held a value from before the loss**.
It ranks checkpoints by their owners' incarnations, which are versions of the map. A new controller jumps up to 17 s ahead of the clock, and those jumps add up. So the forgotten timeline's owners outranked the new ones,
whose checkpoints were pruned as soon as they were written. That would have gone on until each lane changed owner.

| option | verdict |
|---|---|
| Smaller jumps | Narrows the window, but forks would pick the same version more often, which is worse. |
| An hour's margin when a loss is accepted | Fails again if the forgotten timeline had accepted one too, as this seed's had. |
| An owner lists the backup under its lease, and ranks above what it finds | Needs no clock, but takes a new format and another step for each lane. |
| **The version that accepts a loss is the clock's in nanoseconds, where all others go by microseconds** | Chosen. A forgotten timeline's jumps, of 17 ms each by that measure, are soon passed. |

These were reasoned, and only the last was built. A timeline is forgotten only when its nodes are gone, and then nothing is written before a loss is accepted.
It rests on clocks: a controller that is behind the one which accepted an earlier, forgotten loss, by more than the time between the two, would still rank too low.
After a loss a version exceeds 2^53, so JavaScript and `jq` may round it.

In seed 22775 a controller woke with an old map, beside a store that was empty and could not be written. It asks nodes for their later map only once the store agrees with its own, so it went on
describing the old one, and called keys refused that were being served. It now says that it cannot tell, as it does when the store cannot be read.

Each has a script in `crates/controller/tests/scripts/stores.rs` that fails without its fix.
