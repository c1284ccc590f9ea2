# 4952 A burst passed for a hot host

Subject: failures. Kind: bug. State: current.

**Found by** the run on 240 servers. With even keys, 16 hosts were said to carry "far more than their share", and the log has room for one in 20 s. Such a host is waited for longer, and is never called slow.

**The cause.** The traffic that was compared is the peak of a node's clients and the last 0.3 s of its peers, so that [a sudden hot key](1061-a-saturated-host.md) shows at once. But a host has just such a burst when a stall ends, and that is also when its heartbeats and answers come late.

**The fix.** A heartbeat also has the average over 2 s, and that must be twice the median host's too. A node of 0.4.0 has none, and is judged as before.

Twelve hosts with full links and even keys had 44 seconds in which some host passed the old test, counting each host's. An average of 1.5 times the median left 25, and twice the median left 12. Those 12 were three hosts that really carried that much, during a rebuild.

**What it costs.** On a busy pod, a hot key that brings five times a host's traffic counts after half a second, where it was sooner.

**Test.** `a_burst_after_a_stall_is_no_more_than_a_hosts_share`.
