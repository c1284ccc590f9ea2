# 1646 Two needless errors of redis-py

Subject: clients. Kind: bug. State: current.

With the guide's settings, a subscriber listens on after its gateway restarts, and a lost watch does not outlive its transaction.

**Found** by a tester of the fixes for stock clients (a model), as second-clients-5. No release had either.

**How they showed.** `listen()` ended with an error at a gateway's restart. And a transaction with no watch got a `WatchError`.

**The causes.** `from_url` makes a client with no retries, so passing a subscriber's failures on was not enough. And `SendOnce` noted a lost watch on a connection that then went back to its pool.

**The fixes.** The client for a gateway gets 5 s of retries. They repeat no write, since `SendOnce` hides every failure that follows one. The note is cleared in `can_read`, which a pool calls as it lends a connection out, and a pipeline never does. A pool of our own would be plainer, but one more class to copy.

**Tests.** `a_subscriber_of_redis_py_listens_on_when_its_connection_ends` and `redis_py_runs_a_plain_transaction_after_one_whose_watch_was_lost`.
