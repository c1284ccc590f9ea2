# 1728 A writer in batches is a bulk load

Subject: overload. State: replaced in part by 2650.

Connections that only write, in batches, show on one machine the requests that queue in an overload, and no rule can refuse them without refusing loaders.

**Found by** a developer (a model), on [ten servers](1074-ten-servers-at-kestrels-rate.md), where writes waited 25 s while reads were refused. The cause was a guess, and [a shaped link](1419-what-is-left-of-room-and-overload.md) with reads did not show it.

**How it shows.** Four connections each send 25 scripts that write, every 20 ms, which is several times what the node runs. None is refused, and the queue only grows.

**Cause.** The guess was right. A backlog with no read, that came in pieces of 2 KiB or more, is [spared as a bulk load](910-how-long-a-request-may-queue.md).

|option|verdict|
|---|---|
|Refuse a bulk load once its requests are old|`redis-cli --pipe` sends the very same bytes, at the same times if a program feeds it. It never repeats a refused write, so a late answer would become a missing key.|
|Judge a connection by its first pieces|It was built for 1074, and not kept. It does nothing for a writer that always sends batches.|
|Refuse once clients give up|That is today's rule, after sixteen resets. Giving up is the first thing that a loader does not also do.|

So nothing was changed.

**Test.** `known_bug_a_connection_that_only_writes_in_batches_queues_and_is_not_refused`.
