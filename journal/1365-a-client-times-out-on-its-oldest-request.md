# 1365 A client times out on its oldest request

Subject: clients. Kind: bug. State: current.

A hangup is judged by the oldest unanswered request, and a broken connection's requests run for 1.5 s at most.

**Found** by a tester of these fixes (a model), as mended-clients-2. No release had the bug.

**How it showed.** A client kept sending through a stall, reset its connection after a second with no reply, and wrote again on another. Its old writes then undid the new one. So did a write that outlasted `CLIENT PAUSE` on a broken connection.

**The cause.** [1350](1350-a-late-write-needs-evidence.md) timed the client's wait from its last input, which is recent for any client that multiplexes. And a broken connection that had once been spared had no deadline.

**The fix.** The wait counts from the oldest held reply or waiting request. A broken connection's requests are dropped after 1.5 s, or if they meet a pause.
A limit of 0.2 s was suggested, but a busy node could then drop the write of a client that never meant to wait.

**Cost.** A client that writes without reading, and closes while its node has been stalled for over 0.2 s, loses the writes that had yet to run.

**Tests.** `a_client_that_sends_until_it_closes_has_still_waited_for_its_oldest_request` and `the_writes_of_a_broken_connection_outlast_no_pause`.
