# 5010 A recording is wide by its hosts

Subject: failures. Kind: bug. State: current.

The planner counts a recording's hosts, as the map's rule does, and not its copies.

**Found by** zones10-3, as a regression of [5000](5000-a-recording-is-copied-again.md). Beside recordings, a recorder's host was replaced and another host was paused. The controller dropped a bad plan every second, and 9 to 14 of 48 stripes never failed over.

**Cause.** The new node on the replaced host was given a copy, while the dead node's was still listed. The planner took three copies for [a wide recording](5001-wide-recordings.md), and did not ask whether it barred an heir. But they were on two hosts, so `admits_new_parts` rightly refused the heir. The first guess, that a surplus copy was dropped in the heir's own plan, was wrong.

**Fix.** Such a recording bars the heir like any pair. It is therefore copied to a third host, and the heir is then chosen.

**Cost.** The heir waits for that copy.

**Test.** `a_host_fails_over_after_a_recorders_host_was_replaced`.
