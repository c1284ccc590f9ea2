# 1076 A node that was set back filled new parities

Subject: failures. Kind: bug. State: current.

While a node waits to learn whether it has been set back to a snapshot, it now helps no new holder to become whole.

**How it showed.** Once [idle links were really idle](1070-what-a-quiet-node-costs.md), `an_owner_that_is_set_back_asks_for_no_lease_on_links_that_were_idle` read an old value.
Until then a peer had found the owner out within 0.1 s, on a link that the test meant to be idle. So the test was not reaching its own case.

**Cause.** [After a break](220-a-node-that-went-back-to-a-snapshot.md) the owner asked for no lease and answered no fence. But both its parities were paused, and were replaced before a controller could answer it.
It took the new map from a peer, and filled the heirs from its old pages. The stripe was then whole, and the parities that had the later write were dropped.

**First fix.** A fill's request for pages waits like a fence, and so does the recognition of a new holder. No old value was read then. But the owner had still begun its streams to the heirs at an old position,
and a returning parity gave its pages up, probably because it could not join that layer to its own stream.

**Second fix.** After a pause, the node also asks no peer for its map until a controller has answered, or for a second. Both fixes stay, since the first also covers a snapshot that looks like the loss of every controller.

**Cost.** A fill, and the writes of its stripe, can wait a second after a node has lost all its controllers.
