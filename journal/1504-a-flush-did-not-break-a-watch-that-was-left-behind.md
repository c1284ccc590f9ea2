# 1504 A flush did not break a watch that was left behind

Subject: clients. Kind: bug. State: current.

A transaction now compares the keys of the watches that it may have left, just as it does its own.

**Found** by a tester of the mended gateway (a model), as second-gateway-2. ioredis watched a key and lost its connection, the cluster was flushed, and its transaction brought the key back.

**Cause.** [1339](1339-a-gateways-link-outlasted-its-clients-watch.md) had its own list of what breaks a watch: writes and expiries. A flush counts no write, and shows only when the key is looked up.

**Fix.** The list is gone, and the transaction looks those keys up by the same function as its own.

**Test.** `a_flush_breaks_a_watch_that_a_client_has_left_at_a_gateway`.
