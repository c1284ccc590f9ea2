# 1353 Watches of clients with no name

Subject: clients. Kind: bug. State: current.

A client that names no library has its watches marked if it spells its commands in lower case, as the whole family of ioredis does.

**Found** by a tester of stock clients (a model), as clients-5.

**How it showed.** iovalkey 0.4 and ioredis 5.6 ran a transaction without its watch after a restart, and overwrote a confirmed write.

**The cause.** Marks went by `CLIENT SETINFO`, which those libraries never send.

|option|verdict|
|---|---|
|Mark every client with no name.|A mark makes `WATCH` a write, and can give `UNCERTAIN` to an innocent transaction after a crash. Older versions of redis-py, Jedis and hiredis would pay that for nothing.|
|**Mark those that spell `watch` and `exec` in lower case.**|Chosen. ioredis and its forks send the name of the method. Most other libraries send capitals.|

This is still a guess, but a wrong one costs an error that is true, and never a write. It also covers `disableClientInfo`.

An orderly close used to lose a watch in the 3 s after a lane's arrival, since an outdated map can cause it. That no longer holds in a cluster in which no lane has ever moved.

**Cost.** go-redis with no name, and people who type in lower case, get marks that they do not need.

**Tests.** `a_client_with_no_name_has_its_watch_marked_if_it_spells_as_ioredis_does` and `a_client_that_closes_in_good_order_loses_no_watch_in_a_cluster_that_has_just_formed`.
