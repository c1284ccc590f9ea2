# 336 A large write that ran in every turn

Subject: overload. Kind: bug. State: current.

A stalled lane's write asks for permits once a tick.

**How it showed.** In a reading of the code. While a lane's follower was unreachable, a large write on it would run and be rolled back in every turn, for the 1.5 s that it is held.

**Cause.** A lane that takes no writes asks for no [permits](259-large-writes-take-turns.md). Its write was woken at once instead, and wanted them again.

**Fix.** Such a write is left to the next tick, which wakes every lane.

**Cost.** It may wait 0.1 s longer once the follower is back.

**Test.** `a_lane_that_takes_no_writes_is_not_woken_and_holds_up_no_other`.
