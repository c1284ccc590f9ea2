# 1372 A library that reads every reply is probed

Subject: clients. Kind: bug. State: replaced by 1640.

After any silence, nodes and gateways drop the write of redis-py, go-redis or Jedis if its connection has been closed, since those close only to give up.

**Found** by a tester of the fixes for stock clients (a model), as the rest of mended-clients-1. It was a regression: 0.2.0 stopped these writes.

**How it showed.** A firewall dropped the packets with data of redis-py's connection. The library timed out, closed, and wrote again. Its first write then undid the later one, for 4 keys of 4. A gateway ran such a write after any outage.

**The cause.** 0.2.0 dropped every write that followed a silence and preceded a close, and so also that of a client that fires and forgets. [1350](1350-a-late-write-needs-evidence.md) asked for a lost keepalive instead. Those are a second apart at best, and carry no data.

## What the kernel shows

A script made a used connection on loopback, lost its packets for a while, and read `TCP_INFO` as the request arrived. This was Linux 7.3, with one run of each.

|the client wrote, and closed|the close arrived|packets out of order|
|---|---|---|
|at once, with no fault|with the request|0|
|after 0.1 s of loss|with the request|1|
|after 0.3 s of loss|with the request|0, or 1 if only data was lost|
|after 0.6, 1.05 or 1.5 s of loss|only once the request was acknowledged|0|

The receiver's round trip, its window and its count of packets with data were the same in all. So at the timeouts that people use, the only trace is a close that follows the acknowledgement. A healthy client that closes a moment after its write gives the same.

## The fix

What the packets cannot say, the library's name can. These libraries hand a call back only with its reply or with an error. If one closes behind a write, its program has been told that the outcome is unknown, and to drop the write hides nothing. So they get 0.2.0's probes again, unless their replies are off.
The probe now follows a silence of 0.2 s. In 0.2.0 it took 1 s, unless the close had arrived already, which missed a client with a timeout of 0.5 s.

A gateway now has the same keepalives and the first probe. It sends no urgent byte ([1336](1336-a-gateways-probe-did-not-pass-a-load-balancer.md)), and answers the write with an error.

|option|why it lost, by reasoning|
|---|---|
|Hold the acknowledgement for some milliseconds, and drop the write if the close comes just after it.|It would cover clients with no name. But one that closes at that moment would lose its write in silence, with no fault.|
|Send urgent data in place of the acknowledgement. A socket that was closed already answers with a bare reset.|Every healthy client would get that byte, and some firewalls and network stacks put it into the stream.|
|Drop a write only if another has changed its key meanwhile.|A client that fires and forgets may well follow another's write.|
|Count packets out of order.|By the table, that shows only timeouts of 0.3 s or less.|

**What is left.** A client with no name, or with another, still needs a lost keepalive. There 0.2.0 stopped more late writes, and dropped healthy ones.

**Cost.** A write of these libraries after 0.2 s of silence waits two round trips, which an idle server's timer rounds up to a millisecond or two. A program that goes beneath its library, to send a write and close unread, loses that write after a silence. So does a cancelled call.

**Tests.** `a_write_that_arrives_after_its_client_has_timed_out_and_closed_undoes_nothing` and `a_write_whose_client_has_timed_out_and_closed_is_dropped_though_no_other_followed_it` have their outages of 0.6 and 1.5 s back, also with keepalives passing, and run at a gateway too. `a_client_may_idle_write_and_close_without_reading` guards the other side.

## What a second tester found

A tester (a model) found that `CLIENT REPLY OFF` did not save a write if both followed the silence, as second-clients-2. The mode was read when the input arrived. It is now also read when the write runs: `a_library_may_idle_turn_its_replies_off_write_and_close`.
second-clients-7 is open. The start of a late pipeline of 1 MB runs, as in 0.2.0, though only at loopback's MTU. By reading, a write that waits for its probe has only 256 KiB read behind it, and the close is further back.
