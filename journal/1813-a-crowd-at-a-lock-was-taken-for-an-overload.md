# 1813 A crowd at a lock was taken for an overload

Subject: overload. Kind: bug. State: current.

Sixteen or more writes that waited for a long command got `OVERLOADED` after 1.5 s, with no fault.

**Found by** a tester of large values (a model), as values-2. It was a regression, by [1406](1406-a-starved-crowd-is-an-overload.md).

**Cause.** A wait counts as one for the CPU until it has lasted 0.6 s. A wait for a lock begins anew every 4 ms, so it never got that old, and its connection looked starved.

**Fix.** A wait for a lock, or for `CLIENT PAUSE`, counts as one for a failover does: it begins no overload. Waiters also [no longer queue for the CPU](1814-waiters-starved-the-holder-of-their-lock.md) between their looks.

**Test.** `a_crowd_of_writes_waits_for_a_long_command_and_is_served`.
