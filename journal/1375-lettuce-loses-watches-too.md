# 1375 Lettuce loses watches too

Subject: clients. Kind: bug. State: current.

Lettuce's watches get marks, and the guide's settings keep a connection closed that breaks inside a transaction.

**Found** by a tester who ran a ledger on stock clients (a model), as ledger-1. Release 0.2.0 has it too.

**How it showed.** A node or a gateway restarted between Lettuce's `WATCH` and its `MULTI`. The transaction ran unchecked, and overwrote a confirmed write. If the restart came inside the `MULTI`, the later commands ran by themselves.

**The cause.** Lettuce replaces a closed connection in silence. We had taken that for a habit of ioredis alone.

**The fix.** Lettuce is now among the libraries whose [watches leave a mark](1030-a-lost-watch-leaves-a-mark.md). No server can tell the rest of a `MULTI` from plain commands. So `SendOnce` notes an open `WATCH` or `MULTI`, and then closes the connection for good when its socket ends.
To fail only the commands up to the next `EXEC` would leave the connection failing for a program that gives up at the first error. `autoReconnect(false)` would end every connection at its first break.

**Cost.** A `WATCH` of Lettuce counts as a write. At Lettuce's defaults a `MULTI` can still be torn, as with Redis.

**Tests.** `a_watch_of_lettuce_is_marked` and `lettuce_carries_no_open_transaction_to_a_new_connection`.

## What a tester found

A cluster's connection never replaced the one to a node that `SendOnce` had closed, so that node's keys failed for good (a model, as second-clients-1). `SendOnce` now closes only plain connections. That leaves a cluster's with its marks, and with a `MULTI` that can be torn. Lettuce 6.2 gives no name, and so gets no marks (second-clients-3). Both are known issues.
