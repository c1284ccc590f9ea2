# 4122 A refusal read as a conflict

Subject: clients. Kind: bug. State: current.

Through a gateway, a watched transaction got null for `NOREPLICAS`, so its program spun.

**Found** by fronts8-9.

**Cause.** `Watch::execute` took every transaction that had not run for one whose watch was lost.

**Fix.** It passes `NOREPLICAS` on, unless a try is in doubt. `TRYAGAIN` and `CLUSTERDOWN` stay null, as at a node, since ioredis would repeat the transaction without its watch.

**Cost.** None.

**Test.** `a_watched_transaction_hears_that_its_stripe_takes_no_writes`.
