# 1367 Keepalives outlast an outage

Subject: clients. Kind: bug. State: current.

A client is dropped only after an hour out of reach, since one that only listens would never notice.

**Found** by a tester of these fixes (a model), as mended-clients-4. No release had the bug.

**How it showed.** After an outage of 140 s, a subscriber got 0 of 30 messages, and a blocked worker got neither its job nor an error.

**The cause.** Linux drops a connection after at most 127 unanswered keepalives, and [ours](1350-a-late-write-needs-evidence.md) are a second apart. The reset was lost in the outage.

**The fix.** `TCP_USER_TIMEOUT` of an hour replaces that count. To turn the keepalives off after a minute would keep the connection for ever, but the node would then not see the path heal, and would doubt the client's next write hours later.

**Cost.** A client whose machine has died costs a packet a second for that hour. A client that takes none of its waiting replies for an hour is dropped too.

**Test.** `a_client_in_a_crowd_is_tested_every_second_and_outlasts_a_long_outage` checks the socket's options. No test of the suite waits out such an outage.
