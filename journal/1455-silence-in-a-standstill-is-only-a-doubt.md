# 1455 Silence in a standstill is only a doubt

Subject: operating. Kind: bug. State: open.

A controller with no quorum now lists a silent owner's slots as doubtful, and not as refused, if enough holders for a lease are silent with it.

**Found by** the simulator, as seed 80009157. [1410](1410-two-seeds-that-nobody-had-read.md) left it as a known issue.

**How it showed.** A partition left a controller with half of the nodes, and too few votes. Its status said that the other side's keys were refused, while they were served.

**Cause.** The controller drew its line at half of the nodes: above that, it took silence for absence. 1410 argued that a power cut looks the same and must have its slots named. But to name slots is not to call them refused, and the status has a list for those that may be either.

**Fix.** In a standstill, such slots go to `doubtful_slots`, and the summary says that they are out of this controller's reach. The health stays `unavailable`, and `accept-loss` lists the same slots as before.
The first version would have silenced the alert on `stripewell_lost_slots` after a real power cut. That metric therefore counts doubtful slots too, while the health is `unavailable`.
A closed port, or another process at the port, still counts as evidence.

We did not make the health `unknown`, as on the lesser side of a partition. The nodes on this side do refuse those keys, and half of a cluster is gone on either reading.

**The oracles.** The simulator no longer excuses a false refusal for mere silence. In turn, its audit of a standstill accepts a doubt where it demanded a refusal, but only if the simulator itself has switched off the owner and enough holders for a lease. No controller could satisfy both old rules without the excuse.

**What is left.** A firewall that rejects connections looks like closed ports, and the status then still calls served keys refused. Seed 91010048 of the sweep was that. To doubt closed ports too would leave `lost_slots` empty after a plain `kill -9` of half of the nodes, which is far commoner.

**Tests.** `a_controller_that_is_cut_off_calls_no_served_key_refused`, and `known_bug_a_controller_behind_a_firewall_that_rejects_calls_served_keys_refused`.

**Cost.** After a power cut of half of the hosts, a program finds those slots in `doubtful_slots`.
