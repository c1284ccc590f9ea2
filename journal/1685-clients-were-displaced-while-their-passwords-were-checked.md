# 1685 Clients were displaced while their passwords were checked

Subject: clients. Kind: bug. State: current.

A gateway never closes a client for a wait that is its own.

**Found** by a tester of gateways and clients (a model), as doors-5. A node paused for 0.6 s while 6,000 connections each sent `AUTH` and a write. 2,048 writes were lost.

**Cause.** [1500](1500-logins-took-turns-at-a-busy-gateway.md) and [1505](1505-clients-that-waited-for-the-cluster-were-displaced.md) had spared only the wait to learn that no password is needed.

**Fix.** The timeout and the displacement now take effect only between a client's requests. A thread with 8,192 logins under way takes no new connection, so a flood of wrong passwords is still bounded.

**Test.** `clients_whose_passwords_are_being_checked_are_not_displaced`.

**Cost.** Beyond that bound, new connections wait in the kernel for the length of a check.
