# 1505 Clients that waited for the cluster were displaced

Subject: clients. Kind: bug. State: current.

A gateway displaces no client while it is finding out whether that needs a password.

**Found** by a tester of the mended gateway (a model), as second-gateway-3. A node paused for 0.5 s during the check of a login, and 2,048 of 6,000 new connections lost their writes.

**Cause.** A thread bounds the clients that have yet to log in, against floods. [1500](1500-logins-took-turns-at-a-busy-gateway.md) took the gateway's own wait out of their timeout, but not out of that bound.

**Fix.** A displacement takes effect only before a client's first byte, or once a password is known to be needed.

**Test.** `clients_that_wait_for_a_slow_cluster_are_not_displaced_as_strangers`.

**Cost.** For the length of one check, only the limit on files bounds those clients, at a few KiB each.
