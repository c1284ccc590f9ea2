# 4024 A lost handshake passed for a working path

Subject: clients. Kind: bug. State: current.

No close ends a doubt before the first look at a connection's counts of packets.

**Found by** plain8-1.

**How it showed.** An outage began just as ten clients had connected. They timed out, closed and wrote again, and all ten writes were undone.

**Cause.** The slow handshake raised a doubt. But a close that comes unasked ends one, and with counts of zero the handshake's own packet made every close look so. A gateway did not look at the handshake at all.

**Fix.** Such a close needs counts from an earlier look. A gateway doubts a slow handshake as a node does.

**Cost.** One system call for each connection to a gateway. A client whose handshake has lost a packet, and that writes and closes at once, loses that write.

**Test.** `no_close_shows_that_the_path_works_before_the_first_look`.
