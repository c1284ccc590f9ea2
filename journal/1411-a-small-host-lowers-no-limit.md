# 1411 A small host lowers no limit

Subject: map. Kind: bug. State: current.

A few very small hosts do not lower their pod's limit on writes, though such a pod then cannot repair two deaths when it is full.

**Found by** a tester (a model) who reviewed [1401](1401-unequal-hosts-limit-the-whole-pod.md) and [1402](1402-limits-follow-the-stripes-codes.md), as mended-protection-1 to 4. No release had these bugs.

**How it showed.** A cluster that was about half full refused every new key:

1. when one small host joined, and even after it had stopped;
2. while an equal host was drained node by node, or after it was replaced by one with fewer nodes;
3. half way through `set code`, which then could not be turned back;
4. in an upgrade, if it had one small host.

**Cause.** The limit asked that the pod could lose its two largest hosts. With few hosts to spare, the smallest would then hold a lane of every stripe, and so set the limit for all. A remnant of a host counted as such a host.

**Fix.** The smallest hosts are left out of the count whenever the others would hold more alone. Where racks matter, at most two are. In a pod of k+m+2 hosts or more, they must have at most half the size of the next. Without each of those bounds, one of the random fleets of 1401 was no longer repaired. So a host that is only somewhat smaller can still lower such a pod's limit.
A code that some stripes still have is never refused for room.

To refuse a small host's join was not built: it would mend only the first case.

**Cost.** Such a pod is as well protected as its larger hosts alone. If those are under k+2m, and it is full, some stripes stay degraded after two deaths, as in 0.2.0. No key is lost.

**Left open.** The same tester found that nine hosts of five kinds hold a third less than nine of the smallest, also in 0.2.0 (mended-protection-5). There was no time to trace it. `known_bug_a_pod_of_many_sizes_holds_less_than_one_of_its_smallest_hosts` shows it.

**Tests.** `small_hosts_do_not_lower_what_the_others_would_hold_alone`, `a_change_of_the_code_can_be_turned_back_in_a_full_cluster`, `known_bug_a_full_pod_whose_spare_host_is_small_cannot_repair_two_deaths`.

[1722](1722-a-small-host-counts-once-the-data-fits.md) has since replaced the rule for which hosts are left out.
