# 4211 A request that met many absent pages never ended

Subject: clients. Kind: bug. State: current.

**Found by** core8-4. After a death, a script that read 10,000 keys got only `TRYAGAIN`. So did a `ZADD` of 1,000 members.

**Cause.** A transaction stops at its first absent page, and runs again from its start. Its time grows with the square of the pages, and its deadline came first.

|option|verdict|
|---|---|
|Let a run go on past an absent page.|It would compute on bytes that it does not have.|
|Decode twice as much of the lane after each miss.|Twenty misses would decode a gigabyte.|
|Go to a fork after a few misses.|A node has one fork, and thousands of requests miss a few pages each after a failover.|
|**Go to a fork after 32 misses and 0.3 s.**|Chosen. Only a request that would probably fail goes there.|

**Fix.** A fork waits for a page where it is, and has its neighbours decoded too. A miss counts only if the run has got further than the last. A plain command runs on the fork as a script would run it.

**Cost.** Such a request holds its slot while it runs, even if it only reads. A blocking command does not go to a fork.

**Test.** `a_request_that_meets_hundreds_of_absent_pages_is_answered`.
