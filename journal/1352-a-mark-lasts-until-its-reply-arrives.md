# 1352 A mark lasts until its reply arrives

Subject: clients. Kind: bug. State: current.

A watch's mark is cleared only once the client's kernel has acknowledged the reply to `EXEC`.

**Found** by a tester of stock clients (a model), as clients-2.

**How it showed.** A reset took the reply to an `EXEC` that had rightly failed. ioredis sent the transaction again, with no watch, and overwrote a confirmed write.

**The cause.** `EXEC` ended the mark. But for the library, a transaction ends only with its reply.

**The fix.** After `EXEC`, the mark stays with its connection. Every 10 ms the node asks the kernel how much output is unacknowledged, and clears the marks whose replies have arrived. A connection that breaks before then loses them. A planned move waits for such marks as for open watches.

|option|why it lost, by reasoning|
|---|---|
|Clear the mark at the client's next request.|ioredis sends requests without waiting, so that proves nothing. An idle client would also hold up every move.|
|Clear it after a fixed time.|A reset can come at any time while a reply is being sent again.|

**Cost.** One `ioctl` in 10 ms for each connection with such a mark. A mark lasts for the client's delayed acknowledgement, up to 40 ms longer, so a crash finds more of them.

**Test.** `a_watch_counts_as_lost_if_a_reset_takes_the_reply_to_its_exec`.
