# 1350 A late write needs evidence

Subject: clients. State: current.

A node drops the write of a client that has closed only if it has seen that write held up, since a silence alone proves nothing.

**Found** by the project itself, which listed it as a limit in [732](732-the-write-of-a-client-that-has-hung-up.md), and had a test that asserted it. A review of the promises (by a model) called it a bug.

**How it showed.** A client that idled for 0.2 s, wrote and closed without reading lost its write, with no fault at all. Valkey runs that write.

**The cause.** A request that TCP sends again after an outage arrives after a silence, with its client's close behind it. So does the request of a client that fires and forgets. The node took the silence for proof of the outage.

## The fix

A write is in doubt only on evidence, and only then is its client probed as before.

- **The client waited.** The request had been at the node for 0.2 s when the close arrived. If the node was too busy to read it, the kernel's times of the last data and the last acknowledgement say the same.
- **The path was broken.** Each client that stays for half a second gets TCP's keepalives, a second apart. The node looks at the socket once in each period. An unanswered keepalive, or a reply that is being sent again, makes input suspect for as long again as the outage has lasted, since TCP doubles its waits.

A client that closes with an earlier reply unread sends a reset, and the node used to drop its remaining requests with the connection. They now run for nobody, with two exceptions that a review of the first build found. A blocking pop would lose its job. And a connection with a marked watch must end at once, or its library's repeat would arrive before the mark counted as lost.

|option|why it lost, by reasoning|
|---|---|
|Delete the probes, and behave as Valkey does.|A late write would again undo a later one after every outage.|
|Probe only libraries that close after a timeout.|Older libraries give no name.|
|Read the request's age from TCP's timestamps.|A packet that is sent again gets a new timestamp.|

**Cost.** Each client costs one `getsockopt` a second, and an idle one two small packets. An outage that falls between two keepalives is no longer caught. In return, the first write after a silence no longer waits for a probe. These costs are reasoned, not measured.

**Tests.** `a_client_may_idle_write_and_close_without_reading`, `a_write_that_waits_is_dropped_only_if_its_client_has_waited_too_before_it_closes` and `a_broken_connection_still_writes_but_pops_nothing`. The tests of late writes in `hangups.rs` now lose packets, where they only slept.
