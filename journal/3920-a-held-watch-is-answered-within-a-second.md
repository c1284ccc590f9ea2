# 3920 A held watch is answered within a second

Subject: clients. Kind: bug. State: open.

An owner holds new watches for 0.7 s after the open ones have ended, and a lane that holds them keeps its turn to be given back. Two narrower cases stay open.

**How it showed.** In three of three runs of `game-fronts-mix`, on a busy machine, a `WATCH` met the guide's timeout of 1 s just after a planned restart. In one run of `game-fronts`, go-redis got `TRYAGAIN` after 1.5 s, just after a join.

**Causes.** Each is reproduced in the simulator. The records do not show notices, so the first two only fit them.

1. **A notice for many lanes, of which few move.** The plan that admits a restarted node has room for all its data lanes, and gives all their heirs notice. That plan also renames the layers, so the next one no longer sees a restart, and gives the lanes back in rounds. In the script, the last of 12 came 806 ms after the first. The records have returns of 1.0 to 1.6 s.
2. **A lane that stays**, as in [3550](3550-a-former-owner-asks-for-the-cut.md). In a restart that needs no fault: the heir ends its rebuild after the notice, and the layers are dropped. One record has 28 of 29 lanes given back, and then one moved.
3. **The `TRYAGAIN` has nothing to do with notices.** The new node had become a front of the slot, 0.7 s after it joined. For 2 s after its start, a node [redirects no `WATCH` of go-redis](841-what-libraries-do-when-lanes-move.md).

**Options**, by reasoning unless a figure is given.

|option|verdict|
|---|---|
|A controller takes its notice back.|A new message, and one controller cannot speak for the others.|
|A `WATCH` is let in after 0.8 s, whatever the notice.|The lane would be reported free with a watch open.|
|**The report and the hold count from the end of the wait.**|Chosen for 2. They counted from its start, and so always allowed 0.7 s for open watches, which mostly take 30 ms. The report lasts 0.4 s and the hold 0.7 s, as they did after a watch that stayed open. A watch waits for 0.73 s and at most one tick, where it waited 1.4 s.|
|**A lane that is reported free keeps its turn.**|Chosen for 1. The script's lanes now come within 0.1 s. Lanes that got room meanwhile come too, so a node can briefly take in more than one window.|
|A front is exempt from the rule for go-redis.|A restarted node is the same clients' front again. Their last try would be redirected, and `Watch` would report success for a callback that never ran. An error is better.|
|No node is a front in its first 2 s.|Safe, but every node derives the fronts from the map, which has no such age. Not built.|

**The cost.** 3550 rejected a shorter hold, since a slow change of the map then meets open watches. That now takes 0.7 s, where it took 1.4 s. By then a held watch is about to time out anyway. And a watch that is caught is not lost in silence: a pinned one fails, and that of ioredis [has its mark](1030-a-lost-watch-leaves-a-mark.md).

**What the shorter report nearly broke.** A recorded stand-in leaves in two changes, and each asked for the report. If the first took 0.4 s, the report had lapsed, the stand-in was opened again, and the round could repeat for ever. Only the first change now asks, as was already so when the lane goes to an heir.

**What is left.** Cause 3. The waits also add up if another watch stays open for long and the lane then stays. And a new notice begins a new hold, as in a reshape whose lanes wait for each other.
No message has changed. An owner of 0.3.0 holds watches as before. The episodes were not run again with this change.

**Tests.** `scripts/held_watches.rs`, and `a_closed_stand_in_gives_its_lane_back_even_if_the_map_changes_slowly`.
