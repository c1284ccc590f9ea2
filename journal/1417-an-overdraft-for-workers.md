# 1417 An overdraft for workers

Subject: memory. State: open.

`XREADGROUP`, the claims and the commands that set an expiry may pass a node's limits by a 64th, which no other write can take.

**Found by** a tester of stress (a model), as stress-4. After [1211](1211-a-full-queue-is-drained-in-smaller-batches.md) its case still failed: once a producer had taken every hole, a worker got `OOM` for a single job.

**Cause.** A pending entry or a deadline takes room, and a lane refused all growth alike.

## The fix

1. These commands mark their writes, also inside a transaction or a script.
2. If such a write is refused room, its lane claims again, as an *overdraft*. The owner and each parity grant that up to a 64th beyond their limits. That comes out of the twentieth which is still free after two losses.
3. Other writes may not grow into the overdraft. Nor may they raise the bytes that the lane *uses* above what it used before. Without that rule a producer fills the holes of acknowledged entries, and each batch needs a new overdraft.
4. The overdraft ends when the lane has shrunk, or when every holder grants a usual claim that goes beyond it.

|option|verdict|
|---|---|
|Every command that Redis does not mark `denyoom`|Not built. Removals already work in place when they are refused room, and would use up the allowance for nothing.|
|Each lane keeps some of its grant back|It needs no new message. But an heir in a full cluster could not get that grant.|
|The owner just sends the delta|A parity would have reserved no room for it in its files.|

**What is left.** The allowance is finite, since `--memory` must hold: workers that never acknowledge use it up. A lane's next owner does not know of its overdraft, so a producer can take that much once after each failover. A parity of 0.2.0 reads the claim as a usual one.

A tester (a model) who reviewed this gave every key of a full cluster an expiry, as second-protection-1. With values of 4 KB, 26% to 40% were refused, where 0.2.0 refused 78%. Each first expiry leaves a hole that is just too small for the next record. By the tester's reading, compaction begins at a 60th of a lane, just beyond the allowance, so an overdrawn lane should be compacted sooner. That is not built.

**Cost.** One field in a claim, in protocol version 3, and two tests of a flag in each write.

**Tests.** Those of `tools/sim/src/scripts/full_queue.rs`, `a_lane_with_no_byte_free_gives_jobs_to_workers_and_expiries_to_keys`, and `known_bug_a_full_lane_gives_no_job_once_its_overdraft_is_used_up`.

[1724](1724-expiries-wait-for-compaction.md) has since mended the holes that expiries leave.
