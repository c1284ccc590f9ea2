# 223 `RANDOMKEY` found no key where there was one

Subject: clients. Kind: bug. State: current.

It goes on as a scan.

**How it showed.** Just after 300,000 keys had expired, a node with one more said that it had none.

**Cause.** The search gave up after 4,096 buckets of a lane.

**Fix.** If no lane gives a key so, the command goes on as a scan, which yields to other clients. It takes that long only when it would have answered wrongly, or the node has no live key.

**Test.** `a_random_key_is_found_among_any_number_that_have_expired`.
