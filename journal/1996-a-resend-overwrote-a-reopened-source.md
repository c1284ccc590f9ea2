# 1996 A resend overwrote a reopened source

Subject: operating. Kind: bug. State: current.

`go-back --resend` overwrites a master only if its shard is known to have stayed closed, or `--overwrite` names it.

**Found by** a tester of the operator's tools (a model), as steward-1.

**How it showed.** A master died as it was opened. Its replica was promoted and took 200 writes, and the advised resend deleted them all. In a cluster, the advice named one master, and the resend also overwrote another.

**Cause.** All servers were opened at once, and the flag covered every doubtful master, open or not.

**Fix.** A shard whose master fails at the first step stays closed. A failed run records the shards that it has not opened, and the next run withdraws that record before it opens any. To record the opened shards instead would be wrong after a kill, and a fence alone proves nothing, since an open master may fail over to a fenced replica. The refusal names every doubtful master.

**Cost.** One more round trip in the pause. After a run that was killed, every doubtful master must be named.

**Tests.** `a_shard_stays_closed_if_its_master_dies_before_it_is_opened`, `a_resend_overwrites_no_master_that_has_been_opened_unless_it_is_named`.
