# 565 A cut before the node had served

Subject: testing. Kind: bug. State: current.

A test failed by chance, and could pass by chance.

**How it showed.** `an_owner_that_is_cut_off_has_its_clients_drop_their_caches` now and then waited a minute for its invalidation: in 25 runs of 800, with a hundred at once.

**Cause.** The test's own. A new cluster is `protected` once its map is written, and the test cut its node off at that moment. If none of the node's lanes was serving yet, it had nothing to invalidate.
In 466 runs in which such a node did answer a read, an invalidation always followed.

The test could also pass on the invalidation for the lanes that the node had just gained. So it caught a node that never tells of a lapse in only 55 runs of 180.

**Fix.** It first waits until the node has answered a read and `DBSIZE`, and until its reader has no invalidation on the way. The cut and the assertion are the same.
It passed 600 runs of 600, and caught that planted bug in all of 180.
