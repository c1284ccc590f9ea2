# 1266 A switch outlasts the source's timeout

Subject: backups. Kind: bug. State: current.

`cut-over` always failed if its comparison outlasted the source's `timeout`, so it now connects again.

**Found by.** A tester of leads from a reading of the code (a model), as leads-20.

**How it showed.** With `timeout 1` and 1.5 million keys, nine of nine tries failed with "it hung up".

**Cause.** The connections to replicas idled during the comparison. They were never made again, on purpose: a newer command ends an older one by closing them.

**Fix.** A command may connect again with the password that it chose for its user. A newer command changes that password, so the older one stays shut out. The server must have the same run id. Pings from a thread would not have covered a connection that a firewall drops.

**Test.** `a_switch_outlasts_the_sources_timeout_for_idle_clients`.

**Cost.** None.
