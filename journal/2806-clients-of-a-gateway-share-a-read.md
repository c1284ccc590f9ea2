# 2806 Clients of a gateway share a read

Subject: speed. State: current.

A read of a hot key shares a request that is sent after it has arrived, so a gateway's thread asks for that key once in a round trip.

**Problem.** Every read of one key goes to one node, whose core and link then limit it.

|option|verdict|
|---|---|
|Cache the value, under a lease.|Each write would wait for every gateway, or for the lease of one that has gone.|
|Join the request that is in flight.|Stale: the node may have run it before a write that was answered before this read began. The simulator catches that as a planted bug.|
|Join only the reads of the same turn.|No read waits. But a thread that keeps up has one or two reads in a turn, so the node would be spared nothing.|
|**Those, and any other waits for the flight to end and goes with the next.**|Chosen.|

The node runs the shared request after each rider has arrived and before any is answered, so each is linearizable at that moment. Only clients with the same login share, so rights and the protocol are the same. An error is not shared: each rider's session then asks for itself. A flight that has kept others waiting for 10 ms is no longer waited for, like a link that is held up.

It is part of [the short way](2804-a-gateways-short-way.md), and has no switch. A read that shares nothing pays one hash and one entry in a table.

**Gain.** With 3,000 clients on one key and 1% writes, the nodes took 1.2 µs for a request at the peak, down from 2.4. At 20,000 a second they took 19.5 in place of 23.2, and the median read rose from 0.20 to 0.32 ms. Those are medians of three runs on loopback, where a round trip is short and few reads meet. The longer it is, or the busier the node, the more reads share.

**Not shared:** pipelined reads, scripts, and random samples, of which each client must get its own.

**Tests.** `scripts/shared_reads.rs` of the simulator, with the planted bug `ride-only-unsent`, and `clients_share_the_reads_of_a_hot_key_and_each_gets_all_of_a_long_value`.
