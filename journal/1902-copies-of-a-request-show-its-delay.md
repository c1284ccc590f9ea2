# 1902 Copies of a request show its delay

Subject: clients. State: current.

A request that arrives three times has been held up, and a late write with no sign at all cannot be told from a healthy one.

**Found** by a review of the promises (by a model): [1640](1640-a-late-close-waits-for-its-acknowledgement.md) had let late writes of redis-py, go-redis and Jedis run that 0.2.0 had dropped.

**How it showed.** The network held a connection's packets for under a second. Its client timed out, closed and wrote again. The first write then undid that.

**The cause.** The client's kernel had sent the request again, and all the copies arrived together. TCP acknowledges a copy at once, so the close followed unasked, as a healthy one does.

**The fix.** The copies are the evidence. Linux sends a lone packet for the third time only after 0.4 s. Each look at a path notes the socket's counts of packets and of drops. If the only input since then has come three times, a close counts as late. Any drop that a packet with no data could explain is left out, so a client's own keepalives prove nothing.

With the rig of [1900](1900-a-late-close-shows-in-its-header.md), in one run:

|held for|late writes that ran before|after|
|---|---|---|
|0.6 s|36 of 60|7 of 60|
|1 s|11 of 60|7 of 60|

That build also had 1900's filter, and dropped none of 300 healthy writes. With the filter alone, 30 and 17 late writes ran. By reasoning, the rest had other input since the last look, or a keepalive's answer among their packets.

**Cost.** One more `getsockopt` for each client in a second.

**Test.** `copies_of_one_request_show_a_delay_and_as_many_requests_do_not` checks the evidence on real sockets. The suite cannot hold packets, so only the rig has run the whole path.

## Why the old promise cannot come back whole

Take two histories. In both, connection A of redis-py is idle, and connection B from the same host sets a key and is answered. A proxy then sends the node A's `SET` of that key, and A's close.

1. A had sent it a second before, had timed out, and had written again on B. The proxy was held up.
2. Nothing was held up. B is another connection of the pool, and A's task has just sent its write and been cancelled.

The proxy makes every packet that the node sees, and answers every keepalive. So the bytes, headers and times can be the same, and after the close nobody is left to ask. The old promise needs the first write dropped, and a client with no fault needs the second run. A queue that holds a connection's packets for less than TCP's timeouts does the same with no proxy.
`known_bug_a_late_write_runs_if_its_close_arrives_with_it` and `any_library_may_idle_write_and_close_though_others_have_written_its_key` play these two with the same steps, and demand opposite outcomes.

A close that arrives out of order, before its write, does show a loss after a timeout of under 0.4 s. But a healthy client whose two packets were swapped shows the same, so that was not built.
