# 4308 Four waits that needed no controller

Subject: protocol. Kind: bug. State: current.

A restarted owner, a returning parity, a closed stand-in and a restarted copy no longer wait for a version of the map that only a controller makes.

|find|how it showed, with no controller|cause|fix|
|---|---|---|---|
|core8-5|A host that restarted beside a dead one gave `TRYAGAIN` for a third of its keys.|Its takeover waited for every parity, and nobody replaced the dead one.|See below.|
|zones8-7|Some lanes of a returning zone took no write.|A parity said once that it had caught up, to an owner that was still catching up itself.|It says so at each tick, until that owner's stream has begun.|
|zones8-7|Some stand-ins took no write.|They had been closed for a return that never came.|A stand-in opens again after a second in one epoch. If the controller was only late, the writes then in flight get `UNCERTAIN`.|
|core9-5|The stripes that were moving lanes to a restarted host took no write.|A node with no whole lane had nothing to petition for.|A move to its last process is reason enough, and the version ends that move.|

**Why an owner may do without a parity.** A takeover asks every parity because one may have deltas that the others lack, and has every follower align so that no position is used twice. Neither can happen if the owner's own pages wrote the tail, after all followers had aligned with them. Each follower then has a part of that tail.
A stand-in may have owned the lane since. If it showed anything, m+1 places have its tail, and the k that are asked include one. The owner then waits as before. One parity must still reply, since only a parity can show that the pages are old. So a stripe whose parities are all dead stays out until a controller is back.

Writes to such a lane still wait for the dead parity, as they did before the restart.

**Tests.** `an_owner_that_restarts_beside_a_dead_parity_with_no_controller_serves_reads_again`, `every_lane_takes_writes_whichever_version_of_a_zones_return_is_the_last`, `a_node_that_has_only_the_copy_of_a_move_is_admitted_with_no_controller`.
