# 245 Blame that halted healthy stripes

Subject: failures. Kind: bug. State: current.

Blame newcomers first, and as few hosts as will do.

**How it showed.** Twelve new nodes reached the controller and each other, but not the eight members. Every key got `CLUSTERDOWN`, though no member had failed.
Scripts then showed the same from one host that lost its links one by one, and from two hosts that lost some of theirs.

**Cause.** The node with the most stalls was blamed first, whatever it held and whichever host it was on. So three hosts of a stripe could be away where one or two explained everything, and they stayed away for as long as the links were down.

**Fix.** A node with no whole lane explains its own stalls, and cannot keep the holder of a halted stripe away. The other stalls are explained by as few hosts as a greedy search finds, which is exact up to two.
A tie goes against the host for whose links another has been blamed already, which then returns.

**Cost.** If one member cannot reach the spare nodes, it is they that are left out.

**Tests.** `newcomers_that_reach_no_member_are_blamed_however_many_they_are` and the three after it.
