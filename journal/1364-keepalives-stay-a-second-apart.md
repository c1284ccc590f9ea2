# 1364 Keepalives stay a second apart

Subject: clients. State: current.

Every client is tested once a second, however many there are, since a longer period hides outages that outlast the guide's timeout.

**Found** by a tester of these fixes (a model), as mended-clients-1. No release had the bug.

**How it showed.** At a node with 1,000 idle connections, redis-py timed out in an outage of 1.1 s. Its late write then undid a confirmed one, for 4 of 4 keys.

**The cause.** To bound their cost, the keepalives of [1350](1350-a-late-write-needs-evidence.md) were a second further apart for each 1,000 clients. The outage fell between two.

**The fix.** The period is fixed. The other option was to go back to judging by silence, for the libraries that read every reply. That guess would drop the write of any program that uses one of them to fire and forget, and would leave clients with no name exposed.

**What is left.** The tester then dropped only packets with data, so that the keepalives were answered. That lost 4 of 4 keys, and none in 0.2.0. The node then sees a silence, a write and a close, as from a client that fires and forgets, whose write must run.
TCP's count of packets that came out of order might show a close that overtook its request. That was not tried.

**Cost.** By arithmetic, 10,000 idle clients cost a node 20,000 small packets and 10,000 system calls a second.

**Test.** `a_client_in_a_crowd_is_tested_every_second_and_outlasts_a_long_outage`.
