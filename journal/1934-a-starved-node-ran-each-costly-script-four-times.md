# 1934 A starved node ran each costly script four times

Subject: overload. Kind: bug. State: current.

A request that runs out of time is tried again only if a stall has been counted as its CPU time.

**Found** by developers (models), as `cheap_requests_go_ahead_of_a_crowd_that_only_looks_cheap` timing out on starved cores.

**Cause.** As [1680](1680-two-flaky-tests-of-the-fair-queue.md) had guessed, the meter took any gap of 10 ms for a hypervisor's pause, and granted three more attempts. A wait for a core is such a gap. So the less CPU a node had, the more it needed.

**Fix.** After a gap of a millisecond the meter reads the CPU clock, and counts only what that has gained in the gap. Beside ten busy loops on two cores, the test failed 6 of 8 runs before, and 0 of 8 after.

**Test.** `a_wait_for_a_core_gives_an_endless_script_no_further_attempt`.

**Cost.** A system call after each such gap.

## Three other tests

These ran beside 48 busy loops on two cores, before the fix.

|test|failed|verdict|
|---|---|---|
|`cheap_requests_go_ahead_of_a_crowd_of_costly_ones`|13 of 15, and 0 of 8 beside ten loops|Its `SET` nearly always got `TRYAGAIN`. With a 25th of a core, one script takes 0.6 s, which outlasts any lease. That is inferred, and not mended.|
|`a_failover_needs_no_new_connection`|0 of 15, and 0 of 10 beside 16 loops|Not reproduced. By [871](871-a-failover-dials-nobody.md), it fails if the controller stalls for 3 s, since the test forbids the nodes to dial.|
|`no_transaction_runs_without_its_watch_after_its_gateway_has_hung_for_long`|the same|Not reproduced. Nothing supports the guess that the gateway takes its own stall for the node's.|
