# 860 Walls around the lanes

Subject: code. State: current.

The lanes keep their fields private, and meet the rest of the node only in an admission, their events and a table that is lent to jobs.

**Problem.** `node/src/lanes` had 54% of the node's lines, and a third after `jobs/` and `memory/` were taken out. Its table had 17 public fields of 19, and a data lane 15 of 25.
A `SET` passed five functions named `transact`. A write was decided by a `match` with five unexplained guards, part of which `backpressure` repeated.
"The epoch is confirmed" lived in the lease, was copied to the lane beside "the owner is established", and again into the owner. Every flush of every lane compared the three.

## What was chosen

| question | chosen | rejected |
|---|---|---|
| Who owns the table? | The node, beside `holding`, whose methods borrow it. | `holding` owns it. That needed fewer edits, but every use of the outbox would have gone through the part that follows the map. |
| How does a request learn of its lease? | The lane's admission has the time until which the lease needs no recount. One comparison covers "serving", "not closed" and "leased". After that time the request goes to `holding`, which sets it anew. | `holding` sets it in every turn. An idle node would then renew leases, which it never has. |
| Where is the epoch confirmed? | In the admission. `begin_epoch` and `confirm_epoch` are all that change it, and they alone suspend and resume the owner's saving. They run when the leases have news. The lane's copy of "established" is gone. | Asking the leases at each reply. A retiring lane has no lease, and must still answer its last writes. |
| What does the flush say? | `Opened`, `Saved` and `Lost`, and six more. | Only those three. A request also waits for pages, room and leases, and `holding` must hear of handovers and finished rebuilds. |
| What does a job get? | It may read the whole table, and change one lane at a time. | A handle to one lane and nothing else. Every job chooses among lanes, by slack, size or age, so each would have kept a copy of the table. |
| Where are a job's notes on a lane? | In the lane, as one value. | In the job, by lane. Each job would have to notice that a lane had been replaced by another of the same name. |

A data lane's four timers are one enum and one table. They were two fields, of which one meant "when the lane came" or "when it began to retire".

## One read path

The direct read ran only with `--no-verify-reads` and no state directory, so the default had not used it since verification became the default. It is gone, with its planted rule.
The flag is accepted and does nothing. That also removes an exception from the promises: no read returns a flipped bit.

## What the checks found

The simulator checks each data lane after every event. The lane may admit requests only while it serves, is open and has a lease, and may acknowledge only in a confirmed epoch.

- **A wrong assertion.** "A lane is rebuilt once" failed in one seed of 200. A new map makes a lane afresh while its name is still in the dirty list, so it can be flushed twice. That is harmless, and `finish` now allows it.
- **A script that was wrong.** One rollback script installs an old snapshot of a node under the same id. The oracle called that "the map went backwards" if the node had heard a map in between, which depends on whether two deaths land in one map.
  A small change of timing showed it. The oracle now starts again from the snapshot's map, and is otherwise as strict.

The walls were not meant to gain speed, and were not timed alone.
