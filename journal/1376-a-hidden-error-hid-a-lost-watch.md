# 1376 A hidden error hid a lost watch

Subject: clients. Kind: bug. State: current.

The guide's class for redis-py refuses a transaction whose connection has broken since its `WATCH`.

**Found** by a tester who ran a ledger on stock clients (a model), as ledger-2. No release had the bug.

**How it showed.** A read under a watch lost its reply, and the program read again. Its transaction then ran unchecked on a new connection.

**The cause.** [`SendOnce`](1361-no-node-can-tell-a-repeat-from-a-new-write.md) hides a broken connection from redis-py, so that it repeats nothing. But that error is also how redis-py learns that its watch is gone.

**The fix.** The class notes a `WATCH`, and raises `WatchError` at the next `MULTI` if it has been disconnected since. To let the error through during a watch would have reported a write of unknown fate as a conflict.

**Cost.** The class looks at the name of each request that it sends.

**Test.** `redis_py_runs_no_transaction_whose_watch_went_with_a_lost_reply`.
