# 667 A dead holder cannot concede

**How it showed.** At 3+3 on eight nodes, the store was set back in a partition, and neither side saved a write. One holder on the store's side then died, and the partition healed.
Five of the six lanes were intact, but the sides were never merged, and the keys of two lanes stayed refused. It is the same if that holder gives up its lanes because old files were copied over them.

**Cause.** The four nodes that are left on the store's side are no majority, so the other side may have won a vote. The store's side [concedes](641-a-side-that-concedes.md), but yields only once each of its holders has reported that. The dead one never does.

**What helps.** If the holder is restarted with its lanes, the sides are merged. It is not enough to restart the other side's nodes, which `status` may ask for, and a `drain` of the dead one was refused for want of a spare.

**Why it is open.** A holder that is unheard may be running with a map that the store has lost, in which its side has won. To leave it out needs proof that it is not, and a wrong merge loses saved writes. No fix has been tried.

**Test.** `known_bug_a_narrow_fork_is_not_merged_if_a_holder_on_the_stores_side_has_died`.
