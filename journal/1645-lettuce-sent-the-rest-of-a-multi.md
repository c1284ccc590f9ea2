# 1645 Lettuce sent the rest of a `MULTI`

Subject: clients. Kind: bug. State: current.

The guide's `SendOnce` fails a command that Lettuce takes for queued, if its socket has carried no `MULTI`.

**Found** by the project itself, as the price of mending second-clients-1 in [1375](1375-lettuce-loses-watches-too.md).

**How it showed.** A connection from a cluster's `getConnection` broke inside a `MULTI`. The later commands ran by themselves.

**The cause.** That connection cannot be kept closed, since the cluster's client would never replace it.

**The fix.** Lettuce wraps each command of a transaction in a class of its own. So the new socket can tell exactly which to fail, with no memory of the old one, and a program that gives up leaves nothing behind. `EXEC` then gets an error.

**What is left.** Lettuce stops wrapping once `MULTI` itself has failed. So the guide has asynchronous programs wait for that reply.

**Test.** `lettuce_runs_no_part_of_a_transaction_whose_connection_to_a_node_has_broken`.
