# 1415 A pod of many sizes

Subject: memory. State: current.

The room that a pod keeps for the loss of two nodes of one group is reckoned with its mean host and node.

**Found by** a tester (a model) who reviewed [1401](1401-unequal-hosts-limit-the-whole-pod.md), as mended-protection-5. Nine hosts of five kinds, at 4+2, held two thirds of what nine of the smallest did.

**Cause.** The tester suspected the bound on parities. It was the bound for groups, which twelve nodes have and nine have not. It assumed that two nodes of the *largest* size were lost, and that only the three *smallest* hosts could take their lanes. The fleet had only one such node. That allowed each node a third of its room.

**Fix.** The bound now counts nodes, and gives each host outside the group the mean number. For equal hosts nothing changes. An unequal pod no longer needs the worst case, since 1401 makes sure that the lanes fit somewhere, and moves others out of their way.
To work out each group's real heirs was not built: the limit would change with every move.

That fleet now holds 1.29 times what the smallest hosts do. Forty random fleets held 0.98 to 4.9 times as much as if every host were their smallest.

**Cost.** In a full, unequal pod, more lost lanes may wait for a move before their rebuild begins.

**Tests.** `a_pod_of_many_sizes_holds_more_than_one_of_its_smallest_hosts`, `no_fleet_holds_much_less_than_if_all_its_hosts_were_the_smallest`.
