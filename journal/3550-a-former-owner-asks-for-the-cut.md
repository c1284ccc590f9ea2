# 3550 A former owner asks for the cut

Subject: clients. Kind: bug. State: current.

A planned move no longer calls a write uncertain that the next owner has saved. The former owner asks where the cut fell.

**How it showed.** In two recorded runs on a starved machine, a drain with no fault answered applied writes with `UNCERTAIN`. The records were gone, so it is **not proved** which of the causes below they met. The first needs no stall, and fits the episodes, which cancel drains midway.

**Where a node says `UNCERTAIN`.**

|place|in a planned move|
|---|---|
|A reply whose gate fails or times out (`replies.rs`)|The three causes below.|
|A front whose owner does not answer (`forwarded.rs`)|Only if the map calls the owner away, or it is unreachable for 1.5 s. A drained node stays a member.|
|Messages that were not passed on in time|Needs a silent node.|
|A repeat after a hangup, a lost watch, a forgotten ticket, a panic|The request has not run.|
|A flush that slots have overtaken, a reader that loses its `$`|Documented.|

**Causes.** Each of the first two was reproduced in the simulator. The third was found by reading.

1. One version of the map can end a move and begin the move back, as after a cancelled drain. The former owner then dropped its lane for the new copy at once, with 28 writes in flight in the script. It sent no handover either, so the lane's requests waited for half a second.
2. A former owner can save only with the followers that it had, and only for half a second. A parity or the successor that stalled for 0.7 s cost up to 24 writes their answers. An owner that stays gives no error for that.
3. A retired lane was forgotten after a second, along with what it had saved. A reply that waited behind another then failed. This was the first suspect, and needs the longest stall.

**Options.**

|option|verdict|
|---|---|
|More waits in the controller, as in [1643](1643-a-parity-and-an-owner-change-apart.md)|A case for each change, and none for a stall that begins after the switch.|
|The successor tells its predecessor|The successor may itself be replaced, and its heir does not know the predecessor's node.|
|**The former owner asks every later owner**|Chosen. It follows the map, so it knows them.|

A cut is a tail of one author. Once it is saved, that author's writes up to its position are saved, and no later one ever will be. So the answer is the author and the position, and needs no other state. The former owner asks at each tick, for as long as a reply may wait.
What it knows outlives the lane, in the table that reshapes already had. An owner that cannot stay also sends its handover at once, behind its last delta.

**My mistakes, which the scripts caught.** The heir of a stalled successor can be the former owner itself, which I had not asked. And a lane's first owner reported a cut of its own, at position zero, which ended its own inquiry.

**Not changed.** An owner that itself stalls until it is replaced has failed, and its writes and those of its fronts can be uncertain. At cluster version 3 nobody is asked.

**A watch that waits for a second** is another bug. A controller gives notice that a lane will leave, and the owner holds new watches for up to 1.4 s. If the plan then changes, nothing takes the notice back. A shorter hold would lose watches whenever the map is slow to change, and one controller cannot withdraw for the others. [3920](3920-a-held-watch-is-answered-within-a-second.md) takes it up.

**Tests.** `scripts/drains.rs`. Its random script passed 400 seeds.
