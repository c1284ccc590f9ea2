# 565 A cut before the first lease

**How it showed.** `an_owner_that_is_cut_off_has_its_clients_drop_their_caches` now and then waited a minute for its invalidation: in 25 runs of 800, with a hundred at once.

**Cause.** The test's own. A new cluster is `protected` once its map is written, and the test cut its node off at that moment. If the node had no lease yet, it never served, and so had nothing to invalidate.

**Fix.** The test first waits until the node has answered a read and `DBSIZE`. Its cut and its assertion are the same, and it passed 800 runs of 800.
