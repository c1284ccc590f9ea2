# 135 A backup that remembered versions which the cluster had forgotten

Subject: map. State: current.

Versions follow the clock in nanoseconds, so that they pass those of a timeline that nobody remembers.

**Problem.** A sweep of 40,000 seeds at `ffe3a8f` had two failures. Neither lies in code that had changed since a sweep of 100,000 passed: other timing had dealt other histories.

In seed 1894 every node was lost, the map's store was set back, and the loss was accepted. The backup then said that it was up to date, and **held a value from before the loss**.
It ranks checkpoints by their owners' incarnations, which are versions of the map. A new controller jumps up to 17 s ahead of the clock, and those jumps add up. So the forgotten timeline's owners outranked the new ones,
whose checkpoints were pruned as soon as they were written. That would have gone on until each lane changed owner.

| option | verdict |
|---|---|
| Smaller jumps | Narrows the window, but forks would pick the same version more often, which is worse. |
| An hour's margin when a loss is accepted | Fails again if the forgotten timeline had accepted one too, as this seed's had. |
| An owner lists the backup under its lease, and ranks above what it finds | Needs no clock, but takes a new format and another step for each lane. |
| The clock in nanoseconds, but only for the version that accepts a loss (`b76e9fb`) | Built, and wrong: see below. |
| **The clock in nanoseconds for every run of versions but a cluster's first** | Chosen. A jump is then at most 17 ms, over as many numbers as before. |

**The wrong guess** was that a forgotten timeline is always followed by an accepted loss. An independent check stopped every node, accepted the loss on fresh ones, and then set the store back and started the first nodes
on their state directories. Their microseconds could never pass the other timeline's nanoseconds.

It rests on clocks. A controller whose clock is behind a forgotten one's, by more than the time between their changes, still ranks too low. So does an owner that was only paused while its loss was accepted, and
whose timeline is then restored. Only the third option would close those. A version now exceeds 2^53, so JavaScript and `jq` may round it.

A cluster's id is a hash of its first version, and breaks the ties of placement. When a trial changed that version too, two scripts in `groups.rs` failed: the busiest source of a rebuild had 0.5625 where they allow 0.56,
and a pod without a host had 7.2 peers a turn where they allow 5.5. So those bounds hold for the id that the scripts draw, and not for every cluster. That is left to look into.

In seed 22775 a controller woke with an old map, beside a store that was empty and could not be written. It asks nodes for their later map only once the store agrees with its own, so it went on
describing the old one, and called keys refused that were being served. It now says that it cannot tell, as it does when the store cannot be read.

Each has a script in `crates/controller/tests/scripts/stores.rs` that fails without its fix.

**Still open.** At `858fd7f`, seed 74953 fails: `status` calls all of a lane's keys refused, and names a node to bring back, while some of them are served. No client had a wrong answer.
Seeds 0 to 59,999 passed at `b76e9fb`. Of those from 60,000 on, only an unfinished sweep was run.
