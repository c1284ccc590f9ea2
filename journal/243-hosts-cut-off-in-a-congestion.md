# 243 Hosts that were cut off together in a congestion

Subject: failures. Kind: bug. State: current.

They are not each other's excuse, and `status` tells of long stalls.

**How it showed.** With 6% of packets lost, two hosts lost their peers but not the controller. After 40 s a fifth of the keys could not be read, and `status` said `protected`.

**Cause.** In a congested pod a stall had to be twice as old as the second oldest, which two of one age never are. `status` did not look at links.

**Fix.** A stall is compared with that of the m+1st worst host, or the third. One that has lasted 30 s is blamed whatever the others do, which covers a whole rack.
A stripe is `degraded` once a link between two of its holders has been stalled for 2 s.

**Cost.** A congested group's two parity nodes can be replaced, if a link of each carries nothing for 10 s.

**Tests.** `hosts_that_are_cut_off_together_in_a_congestion_are_replaced_and_status_tells_meanwhile`, `status_is_not_protected_while_a_link_is_stalled_and_nobody_can_be_replaced`.
