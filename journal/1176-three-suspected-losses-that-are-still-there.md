# 1176 Three suspected losses that are still there

Subject: operating. Kind: bug. State: current.

A tester showed three losses that the journal had suspected: one is an open bug, and no check can prevent the other two.

**Found by.** A tester of the operator's tools (a model), as hosts-6, hosts-3 and hosts-7. The same tester could not reproduce two places of a stripe on one host, the case of entry 629, in twelve rounds.

## A backup that does not fit

400 MB were restored with `--replace` into six nodes of 128 MiB. The restore failed for memory, and the cancel emptied three quarters of the former keys. A lane is marked as half written before it has claimed its whole size.

None of these is built yet:

|option|doubt|
|---|---|
|Grow the lane to its full length in the first step.|A tmpfs takes tens of milliseconds to allocate a large lane, at the owner and both parities, which is enough to miss a roll call.|
|Claim the room in steps before the first write.|The owner releases an unused claim at its next tick, so the stripe protocol needs a claim that is held.|
|Have the command measure the backup first.|It must read everything, and the capacity depends on the placement.|

The second seemed the right one. [A fourth](1180-a-restore-is-tried-before-it-replaces-any-key.md) has since fixed the bug.

## A ready server beside m later deaths

A replaced server became ready, two other hosts died, and the orchestrator then replaced one more server with an empty one. That is three failures, and 7% to 15% of the keys were refused.

No probe can prevent this. The two hosts can as well die just after the orchestrator's last look, or after it has stopped the next server. A probe that follows the cluster's health would only narrow the window, and [would take every node out of service at each death](751-ready-means-the-next-may-stop.md).
What prevents it is a state directory that outlives the process, with which the update is no failure at all. The package and the chart both have that by default.

## `init` when every trace is out of reach

The store and the members file were deleted while every member was down, and `init` formed an empty cluster of six fresh nodes. [Those processes have exactly the inputs of a first start](832-timelines-that-the-vote-cannot-settle.md), so whatever refuses this refuses every first start.
