# 1406 A starved crowd is an overload

Subject: overload. Kind: bug. State: current.

A node is also overloaded once sixteen connections have had no request run for 1.5 s.

**Found by** a tester of the core under stress (a model), as stress-6.

**How it showed.** 3,000 connections each sent one script of 5 ms. The last was answered after 17 to 22 s, none was refused, and another client's `SET` waited up to 8 s.

**Cause.** Every sign of an overload was a backlog that grows in bytes. A connection with one request has none, and such connections were spared on purpose: a pool's queue is in the client, and a refusal only lets the next request through. That is right only while a round of all connections is short.
The fair queue also divided each run's time by its length in whole microseconds, so its clock lost up to all of its advance beside thousands of connections.

**Fix.** A survey notes since when each connection's first request has waited for the thread. Sixteen that have waited as long as a request may be held begin an overload. The clock carries its remainder.
The case now ends after 1.6 s, with 241 scripts run, and the `SET` does not wait.

To refuse in the fair queue itself was not built. It would be a second place that refuses, with its own exceptions for watches, scans and bulk loads.

**Cost.** A burst of costly requests that takes over 1.5 s of a node's time gets `OVERLOADED` for its rest, where it used to be served late.

**Test.** `a_crowd_whose_lone_requests_get_no_turn_is_refused_before_it_times_out`.
