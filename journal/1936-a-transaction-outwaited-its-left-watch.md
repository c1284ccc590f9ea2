# 1936 A transaction outwaited its left watch

Subject: clients. Kind: bug. State: current.

A gateway keeps a left watch for as long as a transaction that came in time can still be tried.

**Found** by a tester of clients and connectors (a model), as connectors-1. ioredis sent its transaction 7 to 10 s after its connection was reset. That ran at 10.0 s, and overwrote a confirmed write.

**Cause.** The gateway tries a doubted transaction again for 3 s, and ended the left watch after 10 s.

**Fix.** The watch stays for 15 s: those 10, the 3 of the tries, and 2 for the last try. The same goes for a mark that lacks its receipt. To end it with a reset would also do, but would refuse strangers for 20 s, even beside an intact key.

**Test.** `a_left_watch_outlasts_the_tries_of_a_transaction_that_came_in_time`.

**Cost.** [A dead client's watch](1681-what-clears-a-transaction-of-a-left-watch.md) refuses others for 12 s, where it did for 7 in effect.
