# 5124 A held call of ioredis lost patience behind a pop

Subject: clients. Kind: bug. State: current.

A call now has as much time as the calls that it is held behind.

**Found by** bounds10-4.

**How it showed.** In `BLPOP q 0`, `INCR x`, `BLPOP r 0`, the second pop failed unsent after 64 s, with no fault.

**Cause.** It was held behind the write of its tag. Its 30 s began at that write's first failure, and only a call that had been sent began them anew after a wait.

**Fix.** A queue passes its later deadlines on.

**Cost.** None.

**Test.** `a_write_behind_a_pop_waits_as_long_as_the_pop`, in `clients/packages/tests/scenes.py`.
