# 4955 A canvass halted stripes

Subject: failures. Kind: bug. State: current.

**Found by** zones10-1, as new with [4951](4951-a-death-in-a-busy-pod.md). In a congested pod of 12, three living hosts lost 70% of their packets for 7 s. All three were called silent, and 11 or 12 stripes halted. Three that were paused together halted 9.

**The cause.** Under such loss, TCP's waits grow until no link brings anything for seconds. Each host was judged by itself, so the findings could take more than m places of a stripe.

**The fix.** A host is not found silent if some stripe of its would then have fewer than k places. Other hosts that are silent count as missing, and so do the places that are still being rebuilt. Such a host has the pod's usual wait.

**The case again** had no halt, in one run. All three hosts were still called silent, the third 5 s after the second.

**What is left.** Up to m hosts that nobody hears are still replaced though they live, as they are in a calm pod. More than m real deaths in a congested pod take 10 s to notice, as before.

**Test.** `three_hosts_of_a_stripe_that_fall_silent_in_a_congested_pod_do_not_halt_it`.
