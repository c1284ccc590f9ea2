# 1255 An eviction voids the way back

Subject: backups. Kind: bug. State: current.

`go-back --compare` succeeded though the source had evicted keys, so an eviction now has every key sent again.

**Found by.** A tester of leads from a reading of the code (a model), as leads-3.

**How it showed.** A source with `volatile-lru` lacked about 170 of 400 sessions after `go-back --compare 1000` had exited with 0.

**Cause.** The sender took a confirmed `RESTORE` for a key that is kept.

**Fix.** A master's count of evictions is part of the basis of each log of changes, beside its replication id. So an eviction voids the logs as a failover does, `status` names it, and `go-back` waits or refuses. The resend waits until 10 s have passed with no eviction, since it would only evict other keys.

Comparing the counts of keys was suggested. They differ whenever keys expire, since each side deletes those at its own pace.

**Test.** `keys_that_the_source_has_evicted_are_reported_and_sent_again`.

**Cost.** A source that evicts all the time can be returned to only with more memory, or with `--lose-unsent-writes`.
