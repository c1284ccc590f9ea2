# 1906 A late TLS record is not tested

Subject: clients. Kind: bug. State: open.

After a short outage, a late write runs if its TLS record takes several packets.

**Found** by a tester of late writes (a model), as tried-clients-7. [1640](1640-a-late-close-waits-for-its-acknowledgement.md) had foreseen it.

**How it showed.** redis-py timed out in a cut of 0.9 s, closed and wrote again. Values of 1,400 to 5,500 B undid that write 80 times of 80, at a node and at a gateway. The nodes of 0.2.0 dropped them.

**The cause**, by reading. The first packet holds no whole record, so it gives no input to test. TCP then acknowledges it by itself.

**No fix was tried.** The test would have to begin at the socket, before TLS.

**Test.** `known_bug_a_late_write_in_a_tls_record_of_several_packets_runs`.
