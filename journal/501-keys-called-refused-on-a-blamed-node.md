# 501 Keys called refused on a blamed node

Subject: operating. Kind: bug. State: current.

It serves until the map has a halt.

**How it showed.** In seed 1003079 `status` said for seconds that a lane's keys were refused, while clients read them.

**Cause.** The owner had been put out for its links, and not yet replaced, when the store stopped taking writes. Two more holders then died, and `status` counted all three as away.
But no halt could be written, so clients were still sent to that owner, and it reached enough peers for its lease.

**Fix.** The slots of a whole owner that the controller hears are listed as lost only once the map has the halt.

At first that also hid the slots of dead owners from a status that is made from the map alone, as `STRIPEWELL STATUS` is, which took every member for heard. Two tests of large reports showed it.

**Cost.** If such an owner reaches no peer, its slots are listed only when the map can be written. The cluster is `unavailable` meanwhile, as before.

**Test.** `with_no_store_the_keys_of_a_blamed_node_that_is_heard_are_not_called_refused`.
