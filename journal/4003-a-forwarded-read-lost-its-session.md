# 4003 A forwarded read lost its session

Subject: clients. Kind: bug. State: current.

A front forwards no read of a client that is in `OPTOUT`, or has asked for `NO-TOUCH`.

**Found by** fronts8-4 and fronts8-12.

**How it showed.** After `CLIENT CACHING NO`, the second read of a pipeline was never invalidated, so the client's cache stayed stale. After `CLIENT NO-TOUCH ON`, a read reset its key's idle time.

**Cause.** A batch runs on a new connection at the owner. All its reads were judged in the session's state before the first, and `NO-TOUCH` was not looked at.

**Fix.** Such clients go to the owner. **Cost.** They get nothing from fronts.

**Test.** `a_front_forwards_no_read_that_depends_on_its_session`.
