# 4504 Throttling failed a restore of files

Subject: backups. Kind: bug. State: current.

An operator's command waits out throttling for every kind of request.

**Found by** operator8-6. Three seconds of `503 SlowDown` failed the staging of RDB files.

**Cause.** Only reads waited, since a node sends its writes again. A command does not.

**Fix.** A store knows who has opened it. It costs nothing in calm.

**Test.** `an_operators_writes_and_checks_outlast_a_bucket_that_throttles`.
