# 4219 A restore evicted keys that fitted

Subject: memory. Kind: bug. State: current.

**Found by** operator8-9. `restore --lost` into a full cache evicted a seventh of all keys, with no client writing.

**Cause.** A restored lane claims eight steps ahead. Each such claim that was not granted whole had the node's other lanes evict up to an eighth of themselves.

**Fix.** The claims of a restore count only once they have been denied for a second in which no lane has grown. The lanes are then asked for their usual share of holes, and no more.

**Cost.** A restore that does need room gets it a second later, and a little at a time.

**Test.** `only_a_restore_that_gets_no_further_makes_lanes_evict`.
