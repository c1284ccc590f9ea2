# 239 A slow controller that never decided

Subject: failures. Kind: bug. State: current.

A stall is left out of each wait, and restarts none.

**How it showed.** On 960 nodes in four racks, a rack died, and up to a fifth of all keys stayed out for good. In uneven racks, one host that lost power was never replaced.
Nor was a frozen host in a congested pod, while the controller stalled for 0.25 s every 5 s.

**Cause.** A gap of 0.2 s between two events restarted every wait, and made every node unheard. A plan that took that long was such a gap, and the nodes that were then heard again called for the next plan.
Losing sight of the store for a second did the same. So did one late heartbeat, to the age of its node's stalls.

**Fix.** Time in which the controller did not listen is left out of each wait, and restarts none. Nodes stay heard across it, so it calls for no plan.
A verdict waits until half a second after a stall, but for no more than half a second longer. Only new heartbeats confirm a map that has been in doubt, as before.
After a slow turn, the loop spends as long on reading. The age of a link's stall leaves out the silences of its ends in the same way.
The search for a role, which took most of those plans, is no longer repeated for each node of a host, or for racks that fit no vacancy.

**Cost.** A slow controller decides more slowly, since only the time in which it listens counts.

**On 960 real nodes**, sharing one machine with other work, every key was read 9 s after a rack had died. In one pod of 30 hosts in uneven racks, a host that lost power was found within seconds, and its lanes were given to others.
But the nodes then ran short of CPU time, and most keys went unanswered for over a minute, in 3 runs of 3. In a profile, over half of their time went to working out the reserve for racks, for each map.
[345](345-the-reserve-for-racks-starved-large-pods.md) mends that.

**Tests.** `crates/controller/tests/scripts/stalls.rs`. `longest_turns_in_few_or_uneven_racks` measures the plans.
