# 1312 UNCERTAIN made an idle worker exit

Subject: clients. Kind: bug. State: current.

A lone blocking command whose fate is unknown closes its connection.

**Found** by a new user (a model), as users-1. One node's crash made an idle Celery worker exit for good.

**Cause.** Its `BRPOP` got `UNCERTAIN`. Libraries for a single Redis know an unknown outcome only as a broken connection, and Celery takes any error reply for fatal.

**Fix.** The gateway closes the connection instead, which means the same.

Other writes, and a blocking command in a pipeline, keep `UNCERTAIN`. After a close, libraries would send them again.

**Test.** `a_worker_whose_node_fails_in_its_wait_is_closed_as_by_a_single_redis`.
