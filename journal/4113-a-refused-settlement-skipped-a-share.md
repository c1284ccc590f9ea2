# 4113 A refused settlement skipped a share

Subject: clients. Kind: bug. State: current.

After a refused `SETTLE` or `EXEC`, a batch skipped every request with no key, `SHARE` and `STAMP` among them.

**Found** by reading, as a lead of tickets8. The test below showed the skipped `SHARE`. Two shares in one lane would then have had one receipt, and the second would have been confirmed without running.

**Cause.** Those verbs have no key, and were taken for requests of their own.

**Fix.** A preface is never skipped. A gateway also calls a share `UNCERTAIN` if it ran behind a refused preface, as it may at a node of 0.4.0.

**Cost.** None.

**Test.** `each_share_runs_behind_a_refused_settlement`.
