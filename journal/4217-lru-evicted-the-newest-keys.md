# 4217 LRU evicted the newest keys of a hash tag

Subject: memory. Kind: bug. State: current.

**Found by** studio8-3. A burst of 20,000 keys under one tag lost 6,300 to 9,400 of them, while 210,000 idle keys stayed.

**Cause.** A write that finds no room has its own lane evict first, which took the worst fifth of its candidates however young they were.

**Fix.** Each lane notes when its idlest candidates were last used. A lane spares a key that has been idle for under half as long as those of the node's median lane, and its write waits for other lanes to give room up. After 0.7 s in vain, or at its own limit, the lane evicts its young keys for the next 10 s. A new owner compares only with the time for which it has had the lane.

A first try spared a sample only if all its keys were young. One old key then took seven young ones with it, and the case still lost 1,100.

**Cost.** Writes to a lane that grows wait some tenths of a second now and then. `volatile-ttl` still ranks each lane by itself.

**Test.** `a_burst_under_one_tag_evicts_the_idle_pages_of_other_lanes_before_its_own`.
