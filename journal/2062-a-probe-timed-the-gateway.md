# 2062 A probe timed the gateway, and not the network

Subject: clients. Kind: bug. State: current.

A gateway's probe now goes on while the socket has unread input, since its new core reads only a little in each turn.

**Who found it.** The suite. In `the_start_of_a_long_pipeline_that_arrives_late_undoes_nothing`, a late write undid a later one. It was the only failure of 739 tests of real processes, and so looked like starvation. With twelve copies at once on busy cores, it failed in 36 runs of 48, always at the gateway. Release 0.3.0 failed in none of 24.

**The cause.** After an outage, a write waits for a close that may be behind it, for at most eight rounds of two round trips each. The old session read its own socket, and went on past a round's end while there was input. The new core asks its driver to read, and so a round ended after a turn or two. Eight rounds no longer brought 2 MB, and the write ran before its close was seen.

**The fix.** A round counts only if the socket is empty at its end, and it has brought less than 1 KiB. A node has the second rule too. The limit of 0.5 s stays. None of 72 runs then failed, 24 at once.

**The lesson.** A core with no I/O changes what "no input by the deadline" means. Only the kernel can say that nothing has arrived.
