# 1814 Waiters starved the holder of their lock

Subject: clients. Kind: bug. State: current.

Fourteen scripts that waited for a `COPY` of 0.5 s stretched it to 5.8 s, since each ran again every 4 ms.

**Found by** a tester of large values (a model), as values-3. 0.2.0 has it too.

**Cause.** A waiter learnt whether the lock was free by running its request until that met the lock, and rolling it back. The holder got one share of the CPU among them.

**Fix.** A claim remembers what was refused. The request runs again only once that refusal no longer stands. To wake the waiters at the release would save the look every 4 ms too. But the look also renews the claim and ends a stalled holder, and is only a look-up.

**Test.** `a_request_that_waits_for_a_lock_is_not_run_until_that_is_free`.
