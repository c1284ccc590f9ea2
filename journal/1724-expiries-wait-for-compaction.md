# 1724 Expiries wait for compaction

Subject: memory. Kind: bug. State: current.

An overdrawn lane is compacted at once, and a new expiry waits up to a second for the room that this gives back.

**Found by** a tester (a model) who reviewed [1417](1417-an-overdraft-for-workers.md), as second-protection-1.

**How it showed.** In a full cluster of 4 KB values, `EXPIRE` on every key got `OOM` for 26% to 40% of them, and further passes hardly helped.

**Cause.** A first expiry makes its record 6 B longer, so the record moves, and its hole fits no other such record. Holes took twenty times what the expiries did. Compaction begins at a 60th of a lane, and a small node tolerates more than that, while the allowance is a 64th.

## The fix

- An overdrawn lane tolerates no holes, and is compacted as strictly as one that has settled.
- An expiry that finds the allowance used up is held, and is tried again. A lane that has got no room for a second refuses them at once, so a true shortage delays no connection for long.

The tester's case now gives all 30,771 keys an expiry in one pass.

|option|verdict|
|---|---|
|Only compact sooner, as the tester suggested|Not tried alone. One pipeline uses the allowance up within a tick, and in a small node a lane's part of it is under one record. Lanes have to take turns.|
|Keep 6 B free in every record|It would cost values of 100 B a twentieth of their memory.|
|Hold `XREADGROUP` too|It would wait a second each time, before it fell back to a smaller batch.|

**What is left.** The expiries themselves must fit, since `--memory` holds. With values of 200 B they take 3% of the data, and half of the keys were refused.

**Cost.** In a full cluster a pipeline of expiries runs at the pace of compaction, and an expiry that is refused may first wait a second.

**Test.** `every_key_of_a_full_cluster_can_be_given_an_expiry`.
