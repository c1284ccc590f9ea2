# 1820 A closed pipeline was cut at its first blocking command

Subject: clients. Kind: bug. State: current.

If a client closed while its pipeline waited for a lock, nothing behind its first `XREAD` or `BLPOP` ran, with no fault.

**Found by** a tester of the latest fixes (a model), as last-look-1. It was a regression, by [1651](1651-a-wait-for-a-lock-had-no-age.md).

**Cause.** To stop pops, the node marked the connection as broken, and so closed it at any command that can block.

**Fix.** A flag of its own refuses only the pops, with an error that a half-closed client can read. The rest runs.

The tester also noted a cost of 1651. A client that streams writes behind a lock for over 0.2 s, reads no reply, and closes, is taken to have timed out. It loses those writes, which 0.2.0 ran.

**Test.** `a_pipeline_whose_client_has_closed_behind_a_lock_runs_on_but_pops_nothing`.
