# 260 Pods that a restart dissolved

Subject: map. Kind: bug. State: current.

A pod is not merged while its nodes may be restarting.

**How it showed.** Every process of two pods was killed, and was back within a second with all its lanes. Over two thirds of the lanes were then copied to other nodes. The death of one rack in four did the same.

**Cause.** Dead members do not count in a pod. So each pod was too small while its first hosts came back, and was merged at once, even into one that was no better off. The result was then split along other lines.

**Fix.** A pod is not merged while it has a member that is silent, or is dead and has a state directory, nor if the whole cluster could not hold a stripe. It goes by preference to a pod that cures it. A departed host rejoins its own pod,
and no stripe migrates out of a pod that has such a member.

The first host of a missing rack was also the only possible heir for a place of every stripe, and got them all, though its neighbours were milliseconds behind. A place that is vacant or has a stand-in now waits
while its heir is rebuilding as many lanes as the average node holds.

**Cost.** A lone host of such a rack is given its lanes in batches.

**Tests.** `a_restart_of_every_node_or_of_a_rack_leaves_the_pods_as_they_were`, `the_first_host_of_a_missing_rack_leaves_lanes_for_those_behind_it`.
