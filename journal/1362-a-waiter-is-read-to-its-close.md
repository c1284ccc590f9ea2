# 1362 A waiter is read to its close

Subject: clients. Kind: bug. State: current.

A blocked connection is read for as long as there is room, and its wait ends with an error when there is none.

**Found** by a tester with a recorded check (a model), as record-2.

**How it showed.** A client sent `BLPOP` with 1 MB of other requests behind it, and closed. Seconds later a job was popped for it, 15 times of 15. Valkey lost none.

**The cause.** A connection whose first request waits was read only up to 256 KiB. The close stayed behind a full window of TCP.

**The fix.** A blocked connection is read up to 64 MiB while the node's buffers have room, and otherwise up to 64 KiB. Beyond that, its command gets an error and takes nothing.
To close such a connection would have dropped the requests behind the pop.

**Cost.** A client that sends a bulk load behind a blocking command can get that error, where it was slowed down.

**Test.** `nothing_is_popped_for_a_waiter_that_has_closed_behind_a_long_pipeline`.
