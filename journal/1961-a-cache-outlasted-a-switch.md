# 1961 A cache outlasted a switch

Subject: clients. Kind: bug. State: current.

A node now drops its clients' caches when a reshape closes one of its lanes, and not only when it hears of the switch.

**Found by** a developer (a model), who read how slots switch.

**How it showed.** In a script, an owner and two more holders of its stripe were cut off just as their slots switched. Another client overwrote a key in its new stripe. A client that had cached the key at the old owner got no invalidation.

**Cause.** A node that is cut off drops the caches when its lease lapses. But m+1 holders renew a lease among themselves. That is harmless in one stripe, which then saves no write. A reshape's target needs none of them.

**Fix.** A closed lane counts as lost. The owner hears of the closure before any switch can be planned, and serves no read in between.

**Cost.** Caches are dropped twice for each batch, a few milliseconds apart, and also for a batch that is cancelled after it has closed.

**Test.** `a_cache_does_not_outlast_a_switch_that_its_node_has_missed`.
