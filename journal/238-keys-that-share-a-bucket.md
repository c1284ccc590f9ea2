# 238 Keys that share a bucket

Subject: security. Kind: bug. State: current.

A crowded bucket makes the index grow, and no step is tried again as it was.

**How it showed.** A user with narrow rights sifted keys with `SCAN` until 14,000 shared a bucket, and gave each a field that expired at one moment. The owner then took turns of a second without end, and so did each heir.

**Cause.** Nothing bounded a chain, yet maintenance took a bucket as one step. The step outgrew a delta, was rolled back, and was tried again as it was.

**Fix.**

- A chain never has over 1,024 keys. From 256 on, each write to it makes the index grow, and so does maintenance, until the bucket is split. Merges stop at 128 keys (`keyspace/src/index/crowding.rs`).
- Expiry examines at most 64 records of a bucket in a step.
- After a step has aborted, the next passes over the bucket at which it did, or leaves that task out.

|rejected|why|
|---|---|
|Only refuse keys beyond a bound|Keys that are written back in the order of `SCAN` share buckets too: 14% of them got `OOM`.|
|Only bound the step|Look-ups, splits and merges still walk the whole chain.|
|An opaque cursor|The order of the keys tells as much.|

**Cost.** An attacker can make the index take 84 bytes for every few hundred keys that it has sifted, until it deletes those that it kept. A key beyond its bucket's 1,024th gets `OOM` until maintenance has split the bucket. No format changes.

**Tests.** `keyspace/tests/memory/crowding.rs`, above all `keys_that_share_a_bucket_are_all_taken_and_make_no_long_chain` and `a_step_that_was_rolled_back_does_not_hold_up_the_work_behind_it`.
