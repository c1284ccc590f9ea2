# 1998 A source's failover promoted the import

Subject: operating. Kind: bug. State: current.

The import confirms all but the last byte of the stream.

**Found by** a tester of the operator's tools (a model), as steward-2.

**How it showed.** After `FAILOVER`, the master became a replica of port 0, and no server took writes. That happened on Redis 7.0, Redis 8.8 and Valkey 9.1.

**Cause.** The master takes the first replica whose offset equals its own, and the import confirms ten times as often as a real one.

**Fix.** `WAIT` adds a request to the stream, and so is met without the last byte. `SHUTDOWN` would wait 10 s for it, so the import confirms it once `INFO` shows a shutdown.

**Cost.** By the timers, a shutdown waits up to 0.35 s longer.

**Test.** `a_planned_failover_of_the_source_never_promotes_the_import`.
