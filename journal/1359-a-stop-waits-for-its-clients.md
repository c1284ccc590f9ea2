# 1359 A stop waits for its clients

Subject: clients. Kind: bug. State: current.

A node that has handed its lanes over stays until its clients have stopped coming, and for the whole limit of 6 s if go-redis is connected.

**Found** by CI, in which `go_redis_sees_no_error_in_restarts` failed now and then. It was also a known issue.

**How it showed.** Three clusters of 0.2.0, each with that test's program, shared one core. In 2 of 45 restarts, transactions failed with `connection refused`.

**The cause.** The node redirected for a fixed 1.2 s ([840](840-a-planned-stop-hands-its-lanes-over.md)). In both failures, the first transaction of a round failed, 1.6 s after the signal. That client had been waiting for the program's slower workers.
go-redis has no timer for its map. A call that finds the map old starts a reload, and itself goes by the old map. A single command then recovers, but a transaction ends when its dials have failed.

**Wrong guesses.** The lead was that 1.2 s barely outlasts go-redis's pause between reloads. My first fix therefore stayed until no request had been redirected for 1.2 s. That helps a client that is late, but not one that is idle.
My first attempt to reproduce the failure gave `EOF` and `MOVED` in watches. That was the harness: on one core the library's pool is smaller than the number of workers, which then wait for each other.

## The fix

- The node stays until no request has been turned away for 1.2 s.
- While any connection of go-redis is open, it stays until the limit. That library keeps its connections after a reload, so nothing shows that it has the new map.
- The limit is 6 s after the signal, which leaves room within the 10 s of a whole stop.
- A node with no places goes on redirecting while it waits for its server's other nodes. It used to hold requests then, which could now have lasted seconds.

|option|why it lost, by reasoning|
|---|---|
|Answer go-redis with `READONLY`, which makes it reload.|That is not what the error means, and an idle client gets no answer at all.|
|Always stay for 6 s.|Other libraries recover from a closed port.|

**Cost.** With go-redis, a stop takes 6 s in place of 1.4 s, and a rebuild after it begins that much later. The node's places count as layers meanwhile, so no write is less protected. A client that is idle for all 6 s still meets the closed port, as it would with any server that has stopped.

**Tests.** `a_stopping_node_stays_for_go_redis_though_it_is_idle` and `a_stopping_node_redirects_for_as_long_as_a_client_has_the_old_map_up_to_a_limit`. The test that failed is unchanged.
