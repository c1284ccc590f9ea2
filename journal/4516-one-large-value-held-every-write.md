# 4516 One large value held every write

Subject: backups. Kind: bug. State: current.

No write waits for the backup's store for over a second at a time, whatever has filled the log.

**Found by** operator9-6. [The mend for slow stores](4503-a-slow-bucket-slowed-no-write.md) caused it. Beside `PUT`s of 4 s, one client's 4 MiB values got other clients' writes refused.

**Cause.** The log's room was given out by degrees, but one value could take many seconds of it at once. My claim that no write waits over 0.5 s had assumed small writes.

**Fix.** The writer notes since when writes have waited with no break. After 1 s they go on, and the busiest chains end if the log is full, as before 4503. A limit of 0.5 s was tried first, and let ordinary bursts end chains. Such a load still leaves a slow backup behind, and `status` shows that.

**Test.** `a_large_value_beside_a_slow_store_holds_other_writes_only_briefly`.
