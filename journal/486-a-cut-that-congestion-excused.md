# 486 A cut that congestion excused

Subject: failures. Kind: bug. State: current.

A stall that is older than the congestion still keeps a node out.

**How it showed.** On an overloaded machine, a host that was cut from one peer was replaced. A second later the pod was called congested, and the host was let back in, though the cut stood. Its keys were out for 6 s.

**Cause.** In a congestion, no stall under 10 s old kept a node away, since some link is always stalled then. That included the stall for which it had been put out.

**Fix.** A congestion excuses only the stalls that began in it. An older one keeps the node out until that link has worked. There are only so many of those, so the node still returns.

**Cost.** A node that is away when a congestion begins may return a little later.

**Left.** Nodes that are short of CPU time can still look [congested](030-overload-without-a-cascade.md), and a silent node is then waited for for up to 10 s. A pause is left out of a stall's age, so a long pause of either end can make an old stall count as new.

**Two hosts that came back.** The lower bar for [a small pod](295-writes-that-queued-for-a-minute.md) counted only the hosts that were up. So when two of six came back from a partition, their own links made a congestion, and a silent node was replaced after 4 s.
Hosts that are away now count too.

**Tests.** `a_node_that_is_out_for_a_broken_link_stays_out_when_a_congestion_begins`, `two_hosts_that_come_back_to_a_pod_of_six_are_no_congestion`.
